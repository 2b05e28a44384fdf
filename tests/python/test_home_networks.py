"""Two peers behind home routers, which know only each other's public key and the relay."""

import json
import os
import select
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from namespaces import PUBLIC_ADDRESS, Nat, create_home, create_internet

TIMEOUT_SECONDS = 90
ECHO_COUNT = 15
RELAY_URL = f"http://{PUBLIC_ADDRESS}:3340"


@pytest.fixture(scope="module")
def echo_peer() -> str:
    """Build the example and return its path."""
    command = ["cargo", "build", "--package=shapeshift-network", "--example=echo_peer", "--message-format=json"]
    output = subprocess.run(command, cwd=Path(__file__).parent, check=True, stdout=subprocess.PIPE).stdout
    return next(str(path) for line in output.splitlines() if (path := json.loads(line).get("executable")))


@pytest.fixture
def exit_stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def read_line(process: subprocess.Popen[bytes], deadline: float) -> str:
    assert process.stdout is not None
    if not select.select([process.stdout], [], [], max(0.0, deadline - time.monotonic()))[0]:
        raise TimeoutError("no output in time")
    line: bytes = process.stdout.readline()
    assert line, "the process exited"
    return line.decode().strip()


class Deployment:
    """A relay, an echo server in one home and a client in another."""

    def __init__(self, program: str, exit_stack: ExitStack, server_nat: Nat, client_nat: Nat) -> None:
        self.program = program
        self.internet = create_internet(exit_stack)
        self.server_home = create_home(self.internet, 1, server_nat)
        self.client_home = create_home(self.internet, 2, client_nat)
        self.start_relay()
        public_key = self.start_server()
        self.client = self.client_home.host.start_process([program, "ping", RELAY_URL, public_key])

    def start_relay(self) -> None:
        self.relay = self.internet.start_process([self.program, "relay", f"{PUBLIC_ADDRESS}:3340"])
        assert read_line(self.relay, time.monotonic() + TIMEOUT_SECONDS) == RELAY_URL

    def start_server(self) -> str:
        self.server = self.server_home.host.start_process([self.program, "serve", RELAY_URL])
        return read_line(self.server, time.monotonic() + TIMEOUT_SECONDS)

    def wait_for_echoes(self, path: str) -> None:
        """Discard earlier output, then wait for `ECHO_COUNT` consecutive echoes over a `direct` or `relayed` path."""
        assert self.client.stdout is not None
        if select.select([self.client.stdout], [], [], 0)[0]:
            os.read(self.client.stdout.fileno(), 1 << 20)
        start_time = time.monotonic()
        echo_count = 0
        previous_line = None
        while echo_count < ECHO_COUNT:
            line = read_line(self.client, start_time + TIMEOUT_SECONDS)
            echo_count = echo_count + 1 if line == path else 0
            if line != previous_line:
                print(f"{line} after {time.monotonic() - start_time:.1f} s")
            previous_line = line


def test_hole_punching_makes_the_relay_unnecessary(echo_peer: str, exit_stack: ExitStack) -> None:
    deployment = Deployment(echo_peer, exit_stack, Nat.PORT_PRESERVING, Nat.PORT_PRESERVING)
    deployment.wait_for_echoes("direct")
    deployment.relay.kill()
    deployment.relay.wait()
    deployment.wait_for_echoes("direct")


@pytest.mark.parametrize("nat", [Nat.SYMMETRIC, Nat.UDP_BLOCKED])
def test_relay_carries_traffic_and_may_restart(echo_peer: str, exit_stack: ExitStack, nat: Nat) -> None:
    deployment = Deployment(echo_peer, exit_stack, nat, nat)
    deployment.wait_for_echoes("relayed")
    deployment.relay.kill()
    deployment.relay.wait()
    deployment.start_relay()
    deployment.wait_for_echoes("relayed")


def test_throttled_udp_uses_the_relay(echo_peer: str, exit_stack: ExitStack) -> None:
    deployment = Deployment(echo_peer, exit_stack, Nat.PORT_PRESERVING, Nat.PORT_PRESERVING)
    deployment.wait_for_echoes("direct")
    rule = "meta l4proto udp limit rate over 25 kbytes/second drop"
    deployment.client_home.router.run_script(f"nft add rule ip router forward {rule}")
    deployment.wait_for_echoes("relayed")


def test_peers_follow_address_changes(echo_peer: str, exit_stack: ExitStack) -> None:
    deployment = Deployment(echo_peer, exit_stack, Nat.PORT_PRESERVING, Nat.PORT_PRESERVING)
    deployment.wait_for_echoes("direct")
    deployment.server_home.set_public_address(200)
    deployment.wait_for_echoes("direct")
    deployment.client_home.set_private_address(3)
    deployment.wait_for_echoes("direct")


def test_restarted_peer_is_found_through_the_relay(echo_peer: str, exit_stack: ExitStack) -> None:
    deployment = Deployment(echo_peer, exit_stack, Nat.PORT_PRESERVING, Nat.PORT_PRESERVING)
    deployment.wait_for_echoes("direct")
    deployment.server.kill()
    deployment.server.wait()
    deployment.start_server()
    deployment.wait_for_echoes("direct")


def test_peer_reconnects_after_sleeping_beyond_the_idle_timeout(echo_peer: str, exit_stack: ExitStack) -> None:
    deployment = Deployment(echo_peer, exit_stack, Nat.PORT_PRESERVING, Nat.PORT_PRESERVING)
    deployment.wait_for_echoes("direct")
    deployment.server.send_signal(signal.SIGSTOP)
    time.sleep(17)
    deployment.server.send_signal(signal.SIGCONT)
    deployment.wait_for_echoes("direct")


def test_relay_name_resolves_after_a_change_of_the_system_configuration(
    echo_peer: str, exit_stack: ExitStack, tmp_path: Path
) -> None:
    internet = create_internet(exit_stack)
    relay = internet.start_process([echo_peer, "relay", f"{PUBLIC_ADDRESS}:3340"])
    deadline = time.monotonic() + TIMEOUT_SECONDS
    assert read_line(relay, deadline) == RELAY_URL
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 relay.test\n")
    listener_script = (
        "import socket; server = socket.create_server(('127.0.0.1', 3340)); "
        "print('listening'); server.accept(); print('accepted')"
    )
    listener = internet.start_process([sys.executable, "-u", "-c", listener_script])
    assert read_line(listener, deadline) == "listening"
    commands = [
        ["mount", "--bind", str(hosts_path), "/etc/hosts"],
        ["exec", echo_peer, "serve", "http://relay.test:3340"],
    ]
    server = internet.start_process(["unshare", "--mount", "sh", "-c", " && ".join(map(shlex.join, commands))])
    assert read_line(listener, deadline) == "accepted"

    hosts_path.write_text(f"{PUBLIC_ADDRESS} relay.test\n")
    client = internet.start_process([echo_peer, "ping", RELAY_URL, read_line(server, deadline)])
    assert read_line(client, deadline) in ("direct", "relayed")
