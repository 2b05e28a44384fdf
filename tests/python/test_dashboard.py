"""The dashboard in headless Chromium, against a training cluster."""

import json
import os
import re
import signal
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import Any

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from playwright.sync_api import Browser, Page, Route, expect
from running_cluster import query_status, run_command

MARKUP = "<img src=x onerror=alert(1)>"

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), step_count=1_000_000) as running:
        yield running


@pytest.fixture
def page(browser: Browser, cluster: LocalCluster) -> Iterator[Page]:
    """Opens the dashboard, and fails the test on a script error or a request to another origin."""
    with browser.new_page() as page:
        errors: list[object] = []
        urls: list[str] = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(cluster.url)
        yield page
        assert not errors
        assert all(url.startswith(f"{cluster.url}/") for url in urls)


@pytest.fixture
def overview(page: Page, cluster: LocalCluster) -> Any:
    """Returns the overview of a healthy run, which the page receives with the test's changes from then on."""
    overview: Any = {}

    def fetch_healthy_overview() -> bool:
        overview.update(cluster.fetch_overview())
        available_counts = {stage["available_quorum_replica_count"] for stage in overview["stages"]}
        return available_counts == {3} and not overview["wait_reasons"]

    cluster.wait_until("a healthy run", fetch_healthy_overview)
    page.route("**/overview.json", lambda route: route.fulfill(json=overview))
    return overview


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
        expect(page.locator(curve).last).to_have_attribute("points", re.compile(r"^[\d.,]+( [\d.,]+)+$"))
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


def test_volunteer_panel(page: Page, overview: Any) -> None:
    detail = page.locator("#identity-detail")
    expect(page.locator("#identity-key")).to_have_text(overview["identity"])
    expect(detail).to_contain_text("This node. Stage 0, available")
    member = overview["stages"][2]["members"][0]
    member["state"] = "learner"
    overview["contributors"] = [{"identity": member["identity"], "training_tokens": 7, "served_tokens": 0, "share": 1}]
    overview["join_queue"] = [{"identity": "ab" * 32, "stage_index": None}]
    page.locator("#stages .learner").press("Enter")
    expect(page.locator("#identity-key")).to_have_text(member["identity"])
    expect(detail).to_contain_text(re.compile("^Stage 2, catching up. No work until .* 7 tokens trained"))
    page.get_by_label("Find an identity").fill("AB" * 8)
    expect(detail).to_contain_text("Position 1 in the join queue")


def test_remaining_time_follows_the_remaining_tokens(page: Page, overview: Any) -> None:
    assert overview["batch_tokens"] == overview["saved_tokens"] / overview["saved_step"]
    assert overview["remaining_tokens"] == (overview["total_steps"] - overview["saved_step"]) * overview["batch_tokens"]
    overview.update(saved_step=100, total_steps=160, remaining_tokens=180_000, time_limit_seconds=None)
    overview["history"]["tokens_per_second"] = 100
    expect(page.locator("#throughput-detail")).to_contain_text("about 30 min")


def test_rollback_is_announced(page: Page, overview: Any) -> None:
    overview["history"]["recent_rollback"] = {"from_step": 1200, "to_step": 1000, "is_undo": False, "age_seconds": 5}
    expect(page.locator("#warnings")).to_contain_text("back from step 1,200 to the checkpoint of step 1,000")
    overview["history"]["recent_rollback"] = {"from_step": 163, "to_step": 417, "is_undo": True, "age_seconds": 5}
    expect(page.locator("#warnings")).to_contain_text("5 s ago, the founders undid a rollback")


def test_search_for_a_public_key_explains_the_pseudonyms(page: Page, cluster: LocalCluster) -> None:
    identity = json.loads((cluster.directory / "nodes.json").read_text())[4]["identity"]
    page.get_by_label("Find an identity").fill(f"{identity}-01234567")
    expect(page.locator("#identity-detail")).to_contain_text("Enter an API key")
    expect(page.locator("#contributors")).to_have_text("Finding a public key needs an API key")
    page.get_by_label("API key").fill(cluster.read_api_key())
    expect(page.locator("#identity-key")).to_have_text(identity)


def test_refused_key_has_a_reason_and_an_accepted_one_keeps_the_selection(page: Page, cluster: LocalCluster) -> None:
    page.locator("#stages .stage").nth(2).locator(".member").first.click()
    expect(page.locator("#identity-key")).to_contain_text("~")
    page.get_by_label("API key").fill("wrong")
    expect(page.locator("#api-key-error")).to_contain_text("API key is unknown")
    # The same key is refused until its account exists.
    page.route("**/overview.json", lambda route: route.fulfill(status=401, body="{}"), times=1)
    with page.expect_response(lambda response: response.status == HTTPStatus.UNAUTHORIZED):
        page.get_by_label("API key").fill(cluster.read_api_key())
    expect(page.locator("#identity-key")).to_have_text(re.compile("^[0-9a-f]{64}$"))
    expect(page.locator("#identity-detail")).to_contain_text("Stage 2")
    expect(page.locator("#api-key-error")).to_be_empty()


def test_offline_machine_shows_its_operator(page: Page, overview: Any) -> None:
    machine, operator = "ab" * 32, "cd" * 32
    overview["former_members"] = [
        {"identity": machine, "operator": operator, "stage_index": 2, "is_removed": False, "suspension_end_epoch": None}
    ]
    overview["contributors"] = [{"identity": operator, "training_tokens": 7, "served_tokens": 0, "share": 1}]
    for identity, expected in [(machine, "Its operator's credit: 7 tokens"), (operator, "An operator of stage 2")]:
        page.get_by_label("Find an identity").fill(identity)
        expect(page.locator("#identity-detail")).to_contain_text(expected)


def test_joining_node_claims_nothing_about_the_run(page: Page, overview: Any) -> None:
    assert overview["is_joining"] is False
    overview.update(is_joining=True, is_initialized=False, saved_step=0, total_steps=0)
    expect(page.locator("#run-state")).to_have_text("Joining")
    for element_id in ["saved-step-detail", "join-queue"]:
        expect(page.locator(f"#{element_id}")).to_have_text("unknown until this node is admitted")


def test_page_contradicts_neither_its_chart_nor_itself(page: Page, overview: Any) -> None:
    overview["validation"], overview["history"]["validation_loss"] = None, [[1, 5.0]]
    expect(page.locator("#loss-detail")).to_have_text("not validated since the rollback")
    member = overview["stages"][1]["members"][0]
    member.update(is_open=True, is_quarantined=True)
    page.get_by_label("Find an identity").fill(member["identity"])
    expect(page.locator("#identity-detail")).to_contain_text(re.compile("quarantined. It gets no work.*does not vote"))


def test_wait_hides_neither_pause_nor_missing_spare(page: Page, overview: Any) -> None:
    overview.update(is_paused=True, wait_reasons=["constant", "for 1 s"])
    overview["stages"][1]["available_quorum_replica_count"] = 2
    expect(page.locator("#run-state")).to_have_text("Paused and waiting")
    expect(page.locator("#stages .degraded .stage-index")).to_have_text(["1"])
    item = page.locator("#wait-reasons li").first.element_handle()
    overview["wait_reasons"][1] = "for 2 s"
    expect(page.locator("#wait-reasons li")).to_have_text(["constant", "for 2 s"])
    assert item.evaluate("item => item.isConnected")


def test_narrow_viewport_clips_nothing(page: Page, overview: Any) -> None:
    page.set_viewport_size({"width": 375, "height": 700})
    overview["stages"] *= 11
    overview["contributors"][0].update(training_tokens=888e9, served_tokens=8.88e6, share=1)
    overview["wait_reasons"] = [
        f"this node cannot connect to replica {'a' * 64} of stage {index}" for index in range(9)
    ]
    overview["activity"] = overview["wait_reasons"][0]
    expect(page.locator("#stages .stage")).to_have_count(33)
    page.get_by_text("6 more").click()
    expect(page.locator("#wait-reasons li").last).to_be_visible()
    for element in page.locator("html, #stages, .scroll, #wait-reasons").all():
        assert element.evaluate("element => element.scrollWidth - element.clientWidth") == 0
    assert page.locator("#wait-reasons").evaluate("element => element.scrollHeight - element.clientHeight") == 0


def test_credit_table_fits_beside_a_scroll_bar(page: Page, overview: Any) -> None:
    # A headless browser hides scroll bars, so the viewport is 15 pixels narrower instead.
    page.set_viewport_size({"width": 360 - 15, "height": 700})
    credit = {"training_tokens": 888e6, "served_tokens": 8.88e6, "share": 1}
    overview["contributors"] = [credit | {"identity": f"{index:064x}"} for index in range(100)]
    expect(page.locator("#contributors tr")).to_have_count(100)
    assert page.locator(".scroll").last.evaluate("element => element.scrollWidth - element.clientWidth") == 0


def test_wait_reason_appears_once_with_its_command_as_code(page: Page, overview: Any) -> None:
    reason = "training has diverged, and `propose rollback --step 0` restores it"
    overview.update(wait_reasons=[reason], activity=f"waiting: {reason}")
    expect(page.locator("#wait-reasons li")).to_contain_text("training has diverged")
    assert page.locator("#wait-reasons code").all_text_contents() == ["propose rollback --step 0"]
    assert page.locator("#activity").text_content() == "This node: waiting"


def test_keyboard_reaches_prompt_and_keeps_focus(page: Page, overview: Any, cluster: LocalCluster) -> None:
    overview["stages"] *= 11
    cells = page.locator("#stages .member")
    expect(cells).to_have_count(99)
    cells.first.press("End")
    page.keyboard.press("ArrowLeft")
    expect(cells.nth(97)).to_be_focused()
    for _ in ["search field", "credit table", "prompt"]:
        page.keyboard.press("Tab")
    expect(page.get_by_label("Prompt")).to_be_focused()
    page.get_by_label("API key").fill(cluster.read_api_key())
    page.get_by_role("button", name="Generate").press("Enter")
    expect(page.locator("#answer-detail")).to_contain_text("Finished")
    expect(page.get_by_role("button", name="Generate")).to_be_focused()


def read_luminance(page: Page, selector: str, property_name: str) -> float:
    """Returns the relative luminance of a computed color, as WCAG defines it."""
    color = page.locator(selector).evaluate(f"element => getComputedStyle(element).{property_name}")
    channels = [int(value) / 255 for value in re.findall(r"\d+", color)]
    red, green, blue = (value / 12.92 if value <= 0.04045 else ((value + 0.055) / 1.055) ** 2.4 for value in channels)
    return float(0.2126 * red + 0.7152 * green + 0.0722 * blue)


def test_state_badge_contrast(page: Page) -> None:
    expect(page.locator("#run-state")).to_have_text("Training")
    text_luminance = read_luminance(page, "#run-state", "color")
    assert (read_luminance(page, "body", "backgroundColor") + 0.05) / (text_luminance + 0.05) >= 4.5


def test_prompt_form_needs_a_serving_node(page: Page, overview: Any) -> None:
    expect(page.locator("#prompt-limit")).to_contain_text(f"{overview['context_length']} tokens")
    overview["context_length"] = None
    expect(page.locator("#prompt-limit")).to_contain_text("cannot answer")
    expect(page.locator("#prompt-form")).to_be_hidden()
    expect(page.get_by_label("API key")).to_be_visible()


def test_prompt_errors_are_readable(page: Page) -> None:
    detail = page.locator("#answer-detail")
    submit_prompt(page, "key…", "The")
    expect(detail).to_contain_text("ASCII")
    page.route("**/completions", lambda route: route.fulfill(status=502, body="<html>"))
    submit_prompt(page, "key", "The")
    expect(detail).to_contain_text("HTTP status 502")
    page.route("**/completions", lambda route: route.abort())
    submit_prompt(page, "key", "The")
    expect(detail).to_contain_text("the connection to the node failed")


def test_only_the_stop_button_cancels(page: Page) -> None:
    pending_routes: list[Route] = []
    page.route("**/completions", lambda route: pending_routes.append(route))
    page.get_by_label("API key").fill("key")
    page.get_by_role("button", name="Generate").dblclick()
    page.get_by_label("Prompt").clear()
    expect(page.locator("#answer-detail")).to_have_text("Waiting for the first token")
    page.get_by_role("button", name="Stop").click()
    expect(page.locator("#answer-detail")).to_have_text("Incomplete: stopped")
    for route in pending_routes:
        route.abort()


def test_long_answer_scrolls(page: Page) -> None:
    event = json.dumps({"choices": [{"text": "line\n" * 100, "finish_reason": "length"}], "step": 1, "epoch": 0})
    page.route("**/completions", lambda route: route.fulfill(body=f"data: {event}\n\ndata: [DONE]\n\n"))
    submit_prompt(page, "key", "The")
    expect(page.locator("#answer-detail")).to_contain_text("Finished")
    assert page.locator("#answer").evaluate("answer => answer.scrollTop") > 1000


def test_missing_stage(page: Page, cluster: LocalCluster) -> None:
    nodes = cluster.kill_stage(1)
    expect(page.locator("#wait-reasons")).to_contain_text("stage 1")
    expect(page.locator("#stages .stage").nth(1)).to_have_class(re.compile("blocked"))
    expect(page.locator("#bottleneck")).to_contain_text("stage 1, which has 0 of the 2 voting replicas")
    submit_prompt(page, cluster.read_api_key(), "The")
    expect(page.locator("#answer-detail")).to_have_text(
        "Incomplete: the model is temporarily unavailable; try again later"
    )
    cluster.restart_nodes(nodes)
    expect(page.locator("#run-state")).to_have_text("Training")
    expect(page.locator("#stages .member.available")).to_have_count(9)


def assert_signals_end_streams_with_error(cluster: LocalCluster, pid: int, signal_numbers: list[int]) -> None:
    body = {"prompt": "The", "stream": True, "max_tokens": cluster.fetch_overview()["context_length"] - 3}
    headers = {"Authorization": f"Bearer {cluster.read_api_key()}", "Content-Type": "application/json"}
    last_events: list[str] = []
    stream_opened = threading.Event()

    def read_streams_until_refused() -> None:
        request = urllib.request.Request(f"{cluster.url}/v1/completions", json.dumps(body).encode(), headers)
        while True:
            try:
                response = urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)
            except OSError:
                return
            if last_events:
                stream_opened.set()
            with response:
                last_events.append(response.read().decode().strip().split("\n")[-1])

    with ThreadPoolExecutor(8) as executor:
        clients = [executor.submit(read_streams_until_refused) for _ in range(8)]
        try:
            # The clients run in lockstep, so at an arbitrary time all of them may be waiting for a first token.
            assert stream_opened.wait(TIMEOUT_SECONDS), "no stream was opened after a complete one"
        finally:
            for signal_number in signal_numbers:
                os.kill(pid, signal_number)
        for client in clients:
            client.result()
    assert all(event == "data: [DONE]" or event.startswith('data: {"error"') for event in last_events)
    assert any("shutting down" in event for event in last_events)


def test_interrupted_local_ends_streams_with_an_error(tmp_path: Path) -> None:
    with run_cluster(tmp_path, step_count=1, expects_exit=True) as cluster:
        assert_signals_end_streams_with_error(cluster, cluster.supervisor.pid, [signal.SIGINT])
        assert cluster.supervisor.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("signal_numbers", [[signal.SIGTERM], [signal.SIGTERM, signal.SIGINT]])
def test_stop_ends_streams_with_an_error_and_keeps_the_curves(cluster: LocalCluster, signal_numbers: list[int]) -> None:
    previous_overview = cluster.fetch_overview()
    gateway = next(node for node in cluster.read_nodes() if node["identity"] == previous_overview["identity"])
    gateway_pid = query_status(Path(gateway["data_dir"]))["pid"]
    assert_signals_end_streams_with_error(cluster, gateway_pid, signal_numbers)

    cluster.wait_until("the gateway's exit", lambda: not Path(f"/proc/{gateway_pid}/exe").exists())
    cluster.restart_nodes([gateway])
    new_pid = cluster.restarted_processes[-1].pid
    cluster.wait_until("the entry in nodes.json", lambda: any(node["pid"] == new_pid for node in cluster.read_nodes()))
    cluster.wait_until("the registration", lambda: query_status(Path(gateway["data_dir"])).get("is_registered"))
    cluster.wait_until("a later step", lambda: cluster.fetch_overview()["saved_step"] > previous_overview["saved_step"])
    assert cluster.fetch_overview()["history"]["training_loss"][0] == previous_overview["history"]["training_loss"][0]


def test_availability_is_unknown_without_a_coordinator(page: Page, cluster: LocalCluster) -> None:
    gateway_identity = cluster.fetch_overview()["identity"]
    voters = [node for node in cluster.read_nodes() if node["stage_index"] == 0]
    voters = [node for node in voters if node["identity"] != gateway_identity]
    # Seven of the nine validators would choose the gateway as their coordinator. Five are no quorum.
    stopped_nodes = voters + [node for node in cluster.read_nodes() if node["stage_index"] == 1][:2]
    for node in stopped_nodes:
        os.kill(node["pid"], signal.SIGKILL)
    expect(page.locator("#stages .member.unknown")).to_have_count(9)
    expect(page.locator("#bottleneck")).to_contain_text("stage 0, which has no reachable coordinator")
    cluster.wait_until(
        "unknown availability of 3 stages in `status`",
        lambda: run_command("status", "--data-dir", cluster.directory).stdout.count("  unknown  ") == 3,
    )
    cluster.restart_nodes(stopped_nodes)
    expect(page.locator("#stages .member.available")).to_have_count(9)
