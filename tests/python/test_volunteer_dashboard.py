"""What a volunteer's own page and the gateway's page show while the volunteer is disconnected, and afterwards."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, fetch_text, run_cluster
from playwright.sync_api import Browser, expect
from promise_faults import Node
from running_cluster import allocate_http_address, run_command

MEMBERSHIP_CONFIG = '[membership]\neviction_timeout = "5s"\n'

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@dataclass
class Volunteer:
    cluster: LocalCluster
    node: Node
    url: str

    def fetch_history(self) -> Any:
        return json.loads(fetch_text(f"{self.url}/overview.json"))["history"]


@pytest.fixture
def volunteer(tmp_path: Path) -> Iterator[Volunteer]:
    with run_cluster(tmp_path, 1_000_000, "--link", "100mbit,20ms", serving_config=MEMBERSHIP_CONFIG) as cluster:
        directory, address = tmp_path / "volunteer", allocate_http_address()
        identity = cluster.prepare_joiner(directory)
        process = cluster.spawn_process("node", "--data-dir", directory, "--http", address)
        yield Volunteer(cluster, Node(directory, identity, 1, process.pid), f"http://{address}")


def test_volunteer_loses_its_network_and_returns(volunteer: Volunteer, browser: Browser) -> None:
    cluster, identity = volunteer.cluster, volunteer.node.identity
    cluster.wait_until("the volunteer's curves", lambda: volunteer.fetch_history()["throughput"])
    with browser.new_page() as own_page, browser.new_page() as gateway_page:
        own_page.goto(volunteer.url)
        gateway_page.goto(cluster.url)
        gateway_page.get_by_label("API key").fill(cluster.read_api_key())
        gateway_page.get_by_label("Find an identity").fill(identity)
        detail = gateway_page.locator("#identity-detail")
        expect(gateway_page.locator("#stages .member.available.open")).to_have_attribute("value", identity)
        expect(detail).to_contain_text("does not vote")
        tooltip = re.compile("Available replicas: 4\\sVotes, one for each vetted operator: 3; a save needs 2")
        expect(gateway_page.locator("#stages .stage").nth(1)).to_have_attribute("title", tooltip)

        volunteer.node.set_partition(1)
        expect(own_page.locator("#wait-reasons li").first).to_contain_text("check its network connection")
        expect(own_page.locator("#bottleneck")).not_to_contain_text("stage 0")
        expect(own_page.locator("#stages .member.available")).to_have_count(0)
        expect(detail).to_contain_text(
            'Stage 1, offline or paused. It can return to this stage: run "shapeshift resume"'
        )
        expect(gateway_page.locator("#run-state")).to_have_text("Training")
        gap_step = volunteer.fetch_history()["training_loss"][-1][0] + 1
        cluster.wait_until("missed steps", lambda: cluster.fetch_overview()["saved_step"] > gap_step + 3)

        volunteer.node.set_partition(0)
        expect(detail).to_contain_text("Stage 1, available")
        expect(own_page.locator("#run-state")).to_have_text("Training")
        expect(own_page.locator("#throughput-chart polyline").nth(1)).to_be_attached()
        cluster.wait_until("the gap", lambda: max(volunteer.fetch_history()["gap_steps"]) >= gap_step)

        run_command("propose", "remove", identity, "--data-dir", cluster.directory)
        expect(detail).to_contain_text("Removed from stage 1. This identity cannot return")
