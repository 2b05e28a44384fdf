"""Training on real UDP sockets, over slow uplinks with deep queues and across changes of a node's IP address."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from namespaces import Namespace, create_internet, create_public_host
from running_cluster import BINARY

FOUND_RUN_SCRIPT = Path(__file__).parents[2] / "scripts/machines/found-run.sh"
TIMEOUT_SECONDS = 120
VOTER_COUNT = 3
PORT = 7000
UPLINK_MEGABITS = 1
QUEUE_SECONDS = 4
MIN_IDLE_EXPIRY_SECONDS = 10
"""No connection reaches its idle timeout this soon."""


class Run:
    """One node per namespace, without a relay."""

    def __init__(self, directory: Path, exit_stack: ExitStack, stage_count: int, *init_options: str) -> None:
        self.directory = directory
        self.internet = create_internet(exit_stack)
        self.hosts = [create_public_host(self.internet, 101 + index) for index in range(VOTER_COUNT * stage_count)]
        corpus = directory / "corpus.txt"
        corpus.write_text("The quick brown fox jumps over the lazy dog.\n" * 20_000)
        voters = [self.get_address(index) for index in range(VOTER_COUNT)]
        arguments = [str(directory), str(corpus), str(len(self.hosts)), "0", *voters, f"--stages={stage_count}"]
        environment = {**os.environ, "SHAPESHIFT_BINARY": BINARY}
        subprocess.run([FOUND_RUN_SCRIPT, *arguments, *init_options], env=environment, check=True)

    def get_address(self, index: int) -> str:
        return f"198.51.100.{101 + index}:{PORT}"

    def start_nodes(self, has_fixed_addresses: bool) -> None:
        """Without `has_fixed_addresses`, every node but the voters detects its own address."""
        invitations = (self.directory / "invitations").read_text().splitlines()
        for index, host in enumerate(self.hosts):
            options = [f"--data-dir={self.directory}/node-{index}", f"--key={self.directory}/keys/{index}"]
            if index < VOTER_COUNT:
                options += [f"--genesis={self.directory}/genesis.json", f"--dataset={self.directory}/dataset"]
            else:
                options += ["--invite", invitations[index]]
            if index < VOTER_COUNT or has_fixed_addresses:
                options += [f"--listen={self.get_address(index)}"]
            host.start_process([BINARY, "node", "--device=cpu", "--threads=1", *options])

    def read_events(self, index: int, name: str) -> list[Any]:
        path = self.directory / f"node-{index}/events.jsonl"
        complete_lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [event for line in complete_lines if (event := json.loads(line))["event"] == name]

    def count_saves(self, index: int) -> int:
        return len(self.read_events(index, "saved"))

    def wait_for_saves(self, index: int, save_count: int) -> None:
        expected_count = self.count_saves(index) + save_count
        wait_until(lambda: self.count_saves(index) >= expected_count)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not become true in {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def read_queue_statistics(host: Namespace) -> Any:
    return json.loads(
        subprocess.check_output(host.wrap_command(["tc", "-json", "-statistics", "qdisc", "show", "dev", "wan"]))
    )[0]


@pytest.mark.parametrize("mtu", [1500, 60_000])
def test_slow_uplinks_keep_their_deep_queues_short(tmp_path: Path, mtu: int) -> None:
    with ExitStack() as exit_stack:
        run = Run(tmp_path, exit_stack, 2, "--batch-tokens=3072", "--steps=1")
        for index, host in enumerate(run.hosts):
            run.internet.run_script(f"ip link set dev port{101 + index} mtu {mtu}")
            host.run_script(f"""
                ip link set dev wan mtu {mtu}
                tc qdisc add dev wan root tbf rate {UPLINK_MEGABITS}mbit burst {mtu + 1500} latency {QUEUE_SECONDS}s
            """)
        run.start_nodes(has_fixed_addresses=True)
        backlogs: list[int] = []

        def has_saved_step() -> bool:
            backlogs.extend(read_queue_statistics(host)["backlog"] for host in run.hosts)
            return any(event["position"]["step"] == 1 for event in run.read_events(0, "saved"))

        wait_until(has_saved_step)
        assert 0 < max(backlogs) / (UPLINK_MEGABITS * 125_000) < QUEUE_SECONDS / 2
        assert [read_queue_statistics(host)["drops"] for host in run.hosts] == [0] * len(run.hosts)


def test_training_follows_address_changes_before_the_idle_timeout(tmp_path: Path) -> None:
    with ExitStack() as exit_stack:
        run = Run(tmp_path, exit_stack, 3, "--batch-tokens=384", "--steps=2000")
        run.start_nodes(has_fixed_addresses=False)
        run.wait_for_saves(0, 10)
        for index in range(VOTER_COUNT, len(run.hosts)):
            start_time = time.monotonic()
            address = f"198.51.100.{200 + index}/24"
            run.hosts[index].run_script(f"ip -4 address flush dev wan; ip address add {address} dev wan")
            run.wait_for_saves(index, 10)
            assert time.monotonic() - start_time < MIN_IDLE_EXPIRY_SECONDS, f"node {index} kept a dead connection"


def test_saves_continue_while_a_firewall_separates_the_coordinator_from_a_stage(tmp_path: Path) -> None:
    with ExitStack() as exit_stack:
        run = Run(tmp_path, exit_stack, 4, "--batch-tokens=384", "--steps=2000", "--rotation-interval=1s")
        run.start_nodes(has_fixed_addresses=True)
        wait_until(lambda: all(run.count_saves(index) > 3 for index in range(len(run.hosts))))
        terms = {
            event["term"]: index
            for index in range(VOTER_COUNT)
            for event in run.read_events(index, "became_coordinator")
        }
        stage_indices = [run.read_events(index, "registered")[0]["stage_index"] for index in range(len(run.hosts))]
        peers = [index for index, stage_index in enumerate(stage_indices) if stage_index == 2]
        addresses = ", ".join(run.get_address(index).split(":")[0] for index in peers)
        chain = f"chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}"
        run.hosts[terms[max(terms)]].run_script(f"nft 'table ip firewall {{ {chain}; }}'")
        start = run.read_events(peers[0], "saved")[-1]["position"]

        def has_advanced() -> bool:
            position = run.read_events(peers[0], "saved")[-1]["position"]
            return bool(position["step"] > start["step"] + 10 and position["epoch"] > start["epoch"] + 3)

        wait_until(has_advanced)
