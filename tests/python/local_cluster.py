"""A small serving cluster for the tests, on the process harness in benchmarks/running_cluster.py."""

import json
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from running_cluster import RunningCluster, allocate_http_address

TIMEOUT_SECONDS = 120
SMALL_MODEL_SHAPE = """
[model]
width = 32
ffn_width = 64
head_count = 2
"""
SMALL_MODEL_CONFIG = f"""{SMALL_MODEL_SHAPE}
[serving]
validation_interval = "2s"
validation_tokens = 2048
"""


def fetch_text(url: str | urllib.request.Request) -> str:
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
        return str(response.read().decode())


class LocalCluster(RunningCluster):
    """A cluster whose first node serves HTTP on a free loopback port."""

    timeout_seconds = TIMEOUT_SECONDS

    def __init__(self, output_directory: Path, options: list[object], stack: ExitStack) -> None:
        address = allocate_http_address()
        self.url = f"http://{address}"
        super().__init__(output_directory, ["--http", address, *options], stack)

    def read_api_key(self) -> str:
        return (self.directory / "api-key").read_text().strip()

    def fetch_text(self, path: str) -> str:
        return fetch_text(self.url + path)

    def fetch_overview(self) -> Any:
        """Uses the API key once it exists."""
        headers = {"Authorization": f"Bearer {self.read_api_key()}"} if (self.directory / "api-key").exists() else {}
        return json.loads(fetch_text(urllib.request.Request(f"{self.url}/overview.json", headers=headers)))


@contextmanager
def run_cluster(
    directory: Path,
    step_count: int,
    *options: str,
    serving_config: str = "",
    rotation_interval: str = "2s",
    expects_exit: bool = False,
    batch_tokens: int = 1024,
) -> Iterator[LocalCluster]:
    """Starts three stages of a small model, and yields once a step is saved and the API key exists."""
    config_file = directory / "config.toml"
    # An imported model has its own shape.
    config = SMALL_MODEL_CONFIG.removeprefix(SMALL_MODEL_SHAPE if "--import" in options else "")
    config_file.write_text(config + serving_config)
    arguments = ["--config", config_file, "--stages", 3, "--replicas", 3, "--steps", step_count]
    arguments += ["--batch-tokens", batch_tokens]
    arguments += ["--rotation-interval", rotation_interval, "--seed", 1, "--keep-running", *options]
    with ExitStack() as stack:
        cluster = LocalCluster(directory / "run", arguments, stack)
        cluster.wait_until("the API key", cluster.read_api_key)
        cluster.wait_until("a saved step", lambda: cluster.fetch_overview()["saved_step"] >= min(step_count, 1))
        yield cluster
        assert expects_exit or cluster.supervisor.poll() is None, (
            f"`local` exited early:\n{cluster.read_output()[-2000:]}"
        )
        processes = [cluster.supervisor, *cluster.restarted_processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(TIMEOUT_SECONDS)
