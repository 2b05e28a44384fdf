"""An isolated internet of Linux network namespaces, with home routers. It needs no root and has no route out."""

import subprocess
from contextlib import ExitStack
from dataclasses import dataclass
from enum import Enum

PUBLIC_ADDRESS = "198.51.100.1"
"""The address of the namespace that connects all routers."""


class Nat(Enum):
    """A router's behavior, as the nftables rules for translation and forwarding."""

    PORT_PRESERVING = ("masquerade", "")
    SYMMETRIC = ("masquerade fully-random", "")
    UDP_BLOCKED = ("masquerade", "meta l4proto udp drop")


@dataclass
class Namespace:
    """A network namespace, which lives as long as the process `pid`."""

    pid: int
    exit_stack: ExitStack

    def wrap_command(self, command: list[str]) -> list[str]:
        """Return a command line that runs `command` in this namespace."""
        return ["nsenter", f"--target={self.pid}", "--user", "--net", "--preserve-credentials", *command]

    def run_script(self, script: str) -> None:
        """Run a shell script in this namespace."""
        subprocess.run(self.wrap_command(["sh", "-ec", script]), check=True)

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        """Start a process with unbuffered, piped output. It is killed when `exit_stack` closes."""
        return start_process(self.wrap_command(command), self.exit_stack)


def start_process(command: list[str], exit_stack: ExitStack) -> subprocess.Popen[bytes]:
    """Start a process that is killed when `exit_stack` closes."""
    process = exit_stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    )
    exit_stack.callback(process.kill)
    return process


def create_namespace(unshare_command: list[str], exit_stack: ExitStack) -> Namespace:
    """Create a network namespace whose loopback interface is up."""
    script = "ip link set dev lo up && echo ready && exec cat"
    process = start_process([*unshare_command, "--net", "sh", "-c", script], exit_stack)
    if process.stdout is None or process.stdout.readline() != b"ready\n":
        raise RuntimeError("cannot create a network namespace: unprivileged user namespaces and iproute2 are required")
    return Namespace(process.pid, exit_stack)


def create_internet(exit_stack: ExitStack) -> Namespace:
    """Create the namespace with `PUBLIC_ADDRESS`."""
    internet = create_namespace(["unshare", "--user", "--map-root-user"], exit_stack)
    internet.run_script(
        f"ip link add name core type bridge; ip address add {PUBLIC_ADDRESS}/24 dev core; ip link set dev core up"
    )
    return internet


def create_public_host(internet: Namespace, last_octet: int) -> Namespace:
    """Create a host without a router, at 198.51.100.`last_octet`. `last_octet` is unique, from 101 to 199."""
    host = create_namespace(internet.wrap_command(["unshare"]), internet.exit_stack)
    connect_to_internet(internet, host, last_octet)
    host.run_script(f"ip address add 198.51.100.{last_octet}/24 dev wan; ip link set dev wan up")
    return host


def connect_to_internet(internet: Namespace, namespace: Namespace, port_index: int) -> None:
    """Give `namespace` the interface `wan`, whose peer is a port of the internet's bridge."""
    internet.run_script(f"""
        ip link add name port{port_index} type veth peer name wan netns {namespace.pid}
        ip link set dev port{port_index} master core up
    """)


@dataclass
class Home:
    """A host behind a router."""

    router: Namespace
    host: Namespace
    index: int

    def set_public_address(self, last_octet: int) -> None:
        """Give the router a new public address, as an internet provider does. The host is not notified."""
        self.router.run_script(f"ip -4 address flush dev wan; ip address add 198.51.100.{last_octet}/24 dev wan")

    def set_private_address(self, last_octet: int) -> None:
        """Give the host a new address, as moving to another wireless network does."""
        self.host.run_script(f"""
            ip -4 address flush dev home
            ip address add 192.168.{self.index}.{last_octet}/24 dev home
            ip route add default via 192.168.{self.index}.1
        """)


def create_home(internet: Namespace, index: int, nat: Nat) -> Home:
    """Create a host behind a router that drops unsolicited packets. `index` is unique, from 1 to 99."""
    router, host = (create_namespace(internet.wrap_command(["unshare"]), internet.exit_stack) for _ in range(2))
    translation_rule, forward_rule = nat.value
    connect_to_internet(internet, router, index)
    router.run_script(f"""
        ip link add name lan type veth peer name home netns {host.pid}
        ip address add 192.168.{index}.1/24 dev lan
        ip link set dev lan up
        ip link set dev wan up
        echo 1 > /proc/sys/net/ipv4/ip_forward
        nft 'table ip router {{
            chain translate {{ type nat hook postrouting priority 100; oifname "wan" {translation_rule}; }}
            chain input {{ type filter hook input priority 0; iifname "wan" drop; }}
            chain forward {{ type filter hook forward priority 0; iifname "wan" ct state new drop; {forward_rule}
            }}
        }}'
    """)
    host.run_script("ip link set dev home up")
    home = Home(router, host, index)
    home.set_public_address(1 + index)
    home.set_private_address(2)
    return home
