"""Makes every node of stage 0 a gateway, and creates accounts whose usage a test compares with what it received."""

import signal
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import openai
from local_cluster import TIMEOUT_SECONDS, LocalCluster
from promise_faults import Node
from running_cluster import allocate_http_address, run_command


@dataclass
class Account:
    cluster: LocalCluster
    name: str
    api_key: str

    def create_client(self, gateway: Node) -> openai.OpenAI:
        url = f"http://{gateway.http_address}/v1"
        return openai.OpenAI(base_url=url, api_key=self.api_key, max_retries=0, timeout=TIMEOUT_SECONDS)

    def fetch_usage(self) -> Any:
        members = self.cluster.run_json_command("usage", "--json")["members"]
        return next(row for row in members if row["member"] == self.name)

    def wait_for_settlement(self) -> int:
        """Returns the number of charged tokens once no reservation remains."""
        self.cluster.wait_until("the release of all reservations", lambda: self.fetch_usage()["reserved_tokens"] == 0)
        usage = self.fetch_usage()
        return int(usage["prompt_tokens"] + usage["completion_tokens"])


def create_account(cluster: LocalCluster, name: str, deposit: int) -> Account:
    """Creates the account `name`, or adds `deposit` to it."""
    key_file = cluster.directory.parent / f"{name}.key"
    key_options = [] if key_file.exists() else ["--api-key-file", key_file]
    run_command("propose", "account", name, "--deposit", deposit, "--data-dir", cluster.directory, *key_options)
    return Account(cluster, name, key_file.read_text().strip())


def start_gateways(cluster: LocalCluster) -> list[Node]:
    """Restarts the nodes of stage 0 that have no `--http` with it, one at a time."""
    entries = cluster.read_nodes()
    return [start_gateway(cluster, entry) for entry in entries if entry["stage_index"] == 0]


def start_gateway(cluster: LocalCluster, entry: Any) -> Node:
    node = Node(Path(entry["data_dir"]), entry["identity"], 0, entry["pid"], cluster.url.removeprefix("http://"))
    if node.directory.name == "node-000":
        return node
    node.send_signal(signal.SIGKILL)
    cluster.wait_until("the node's exit", lambda: not node.is_running())
    node.http_address = allocate_http_address()
    cluster.restart_nodes([{"command": [*entry["command"], "--http", node.http_address]}])
    node.pid = cluster.restarted_processes[-1].pid
    client = Account(cluster, "local", cluster.read_api_key()).create_client(node)

    def is_serving() -> bool:
        with suppress(openai.APIConnectionError, openai.InternalServerError):
            return bool(client.completions.create(model="shapeshift", prompt="a", max_tokens=1))
        return False

    cluster.wait_until("an answer from the restarted gateway", is_serving)
    return node


def compute_cost(usage: Any) -> int:
    """Applies the default prices."""
    cached_count = usage.prompt_tokens_details.cached_tokens
    return int(usage.prompt_tokens - cached_count + (cached_count + 9) // 10 + 4 * usage.completion_tokens)
