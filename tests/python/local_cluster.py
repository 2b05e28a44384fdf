"""Runs `shapeshift local --http` for the tests that need a serving cluster."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

BINARY = os.environ.get("SHAPESHIFT_BINARY", str(Path(__file__).parents[2] / "target/debug/shapeshift"))
TIMEOUT_SECONDS = 120
SMALL_MODEL_CONFIG = """
[model]
width = 32
ffn_width = 64
head_count = 2

[serving]
validation_interval = "2s"
"""


@dataclass
class LocalCluster:
    """A running cluster."""

    data_directory: Path
    url: str
    process: subprocess.Popen[bytes]
    log_file: Path
    restarted_processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def read_api_key(self) -> str:
        return (self.data_directory / "api-key").read_text().strip()

    def fetch_text(self, path: str) -> str:
        with urllib.request.urlopen(self.url + path, timeout=TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def fetch_overview(self) -> Any:
        return json.loads(self.fetch_text("/overview.json"))

    def run_json_command(self, *arguments: str) -> Any:
        command = [BINARY, *arguments, "--data-dir", str(self.data_directory)]
        return json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        """Polls `condition`. A missing file or a refused connection counts as false."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            try:
                if condition():
                    return
            except OSError:
                pass
            time.sleep(0.1)
        raise TimeoutError(f"expected {description}; the cluster's output ends:\n{self.log_file.read_text()[-2000:]}")

    def kill_stage(self, stage_index: int) -> list[Any]:
        """Kills every node of a stage, and returns their entries of nodes.json."""
        nodes = json.loads((self.data_directory / "nodes.json").read_text())
        stage_nodes = [node for node in nodes if node["stage_index"] == stage_index]
        for node in stage_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        return stage_nodes

    def restart_nodes(self, nodes: list[Any]) -> None:
        with self.log_file.open("ab") as log:
            self.restarted_processes += [subprocess.Popen(node["command"], stdout=log, stderr=log) for node in nodes]


@contextmanager
def run_cluster(
    directory: Path, step_count: int, *options: str, serving_config: str = "", rotation_interval: str = "2s"
) -> Iterator[LocalCluster]:
    """Starts three stages of a small model, and yields once a step is saved and the API key exists."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    config_file, log_file, data_directory = directory / "config.toml", directory / "output.log", directory / "data"
    config_file.write_text(SMALL_MODEL_CONFIG + serving_config)
    command = [BINARY, "local", "--data-dir", str(data_directory), "--config", str(config_file), "--http", address]
    command += ["--stages", "3", "--replicas", "3", "--steps", str(step_count), "--batch-tokens", "1024"]
    command += ["--rotation-interval", rotation_interval, "--seed", "1", "--keep-running", *options]
    with log_file.open("ab") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    cluster = LocalCluster(data_directory, f"http://{address}", process, log_file)
    try:
        cluster.wait_until("the API key", cluster.read_api_key)
        cluster.wait_until("a saved step", lambda: cluster.fetch_overview()["saved_step"] >= min(step_count, 1))
        yield cluster
    finally:
        for child in [process, *cluster.restarted_processes]:
            child.terminate()
        for child in [process, *cluster.restarted_processes]:
            child.wait(TIMEOUT_SECONDS)
