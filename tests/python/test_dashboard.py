"""The dashboard in headless Chromium, against a training cluster."""

import json
import os
import re
import shutil
from collections.abc import Iterator

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from playwright.sync_api import Page, expect, sync_playwright

MARKUP = "<img src=x onerror=alert(1)>"

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), step_count=1_000_000) as running:
        yield running


@pytest.fixture
def page(cluster: LocalCluster) -> Iterator[Page]:
    """Opens the dashboard, and fails the test on a script error or a request to another origin."""
    executable = os.environ.get("CHROMIUM_BINARY") or shutil.which("chromium")
    assert executable, "chromium is not on PATH and CHROMIUM_BINARY is not set"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        errors: list[object] = []
        urls: list[str] = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(cluster.url)
        yield page
        assert not errors
        assert all(url.startswith(f"{cluster.url}/") for url in urls)


def submit_prompt(page: Page, api_key: str, prompt: str) -> None:
    page.get_by_label("API key").fill(api_key)
    page.get_by_label("Prompt").fill(prompt)
    page.get_by_role("button", name="Generate").click()


def test_healthy_run(page: Page) -> None:
    expect(page.locator("#run-state")).to_have_text("Training")
    expect(page.locator("#stages .stage")).to_have_count(3)
    expect(page.locator("#stages .member.available")).to_have_count(9)
    expect(page.locator("#stages .coordinator")).to_have_count(1)
    expect(page.locator("#contributors tr")).to_have_count(9)
    expect(page.locator("#epoch")).to_have_text(re.compile(r"^[1-9]"))
    for curve in ["#loss-chart polyline.training", "#loss-chart polyline.validation", "#throughput-chart polyline"]:
        expect(page.locator(curve)).to_have_attribute("points", re.compile(r"^[\d.,]+( [\d.,]+)+$"))
    page.get_by_label("Find an identity").fill(page.locator("#contributors tr").last.get_attribute("title") or "")
    expect(page.locator("#contributors tr")).to_have_count(1)


def test_prompt_box(page: Page, cluster: LocalCluster) -> None:
    submit_prompt(page, "wrong", "The")
    expect(page.locator("#answer-detail")).to_contain_text("API key is unknown")
    submit_prompt(page, cluster.read_api_key(), MARKUP)
    expect(page.locator("#answer-detail")).to_contain_text("Finished: 64 tokens from step")
    expect(page.locator("#answer")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)


def test_names_stay_text(page: Page, cluster: LocalCluster) -> None:
    overview = cluster.fetch_overview()
    overview.update(activity=MARKUP, wait_reasons=[MARKUP], warnings=[MARKUP])
    overview["bottleneck"] = {"stage_index": 0, "reason": MARKUP}
    overview["join_queue"] = [{"identity": "<img>", "stage_index": None}]
    page.route("**/overview.json", lambda route: route.fulfill(json=overview))
    for element_id in ["activity", "wait-reasons", "warnings", "bottleneck", "join-queue"]:
        expect(page.locator(f"#{element_id}")).to_contain_text("<img")
    expect(page.locator("img")).to_have_count(0)


def test_public_data_holds_no_secrets_or_addresses(cluster: LocalCluster) -> None:
    text = json.dumps(cluster.fetch_overview()) + cluster.fetch_text("/metrics")
    assert cluster.read_api_key() not in text
    assert "127.0.0.1" not in text
    identities = {node["identity"] for node in cluster.read_nodes()}
    assert set(re.findall(r"[0-9a-f]{32,}", text)) == identities


def test_unreachable_node_is_reported(page: Page) -> None:
    page.route("**/overview.json", lambda route: route.abort())
    expect(page.locator("#run-state")).to_have_text("Disconnected")
    page.unroute("**/overview.json")
    expect(page.locator("#run-state")).to_have_text("Training")


def test_missing_stage(page: Page, cluster: LocalCluster) -> None:
    nodes = cluster.kill_stage(1)
    expect(page.locator("#wait-reasons")).to_contain_text("stage 1")
    expect(page.locator("#stages .stage").nth(1)).to_have_class(re.compile("blocked"))
    expect(page.locator("#bottleneck")).to_contain_text("stage 1, which has 0 of the 2 replicas")
    submit_prompt(page, cluster.read_api_key(), "The")
    expect(page.locator("#answer-detail")).to_contain_text("Incomplete")
    cluster.restart_nodes(nodes)
    expect(page.locator("#run-state")).to_have_text("Training")
    expect(page.locator("#stages .member.available")).to_have_count(9)
