"""The process harness of the benchmarks and tests: `shapeshift` commands and local clusters."""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("SHAPESHIFT_BINARY", str(ROOT / "target/release/shapeshift"))
COMMAND_TIMEOUT_SECONDS = 120
Record = dict[str, Any]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the option that every fault benchmark has."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory for state and logs")
    return parser


def read_lines(path: Path) -> list[Record]:
    """Return the complete records of a rolling JSON Lines file, oldest first."""
    records = []
    for part in (path.with_name(path.name + ".1"), path):
        try:
            lines = part.read_text().splitlines()
        except FileNotFoundError:
            continue
        records += [json.loads(line) for line in lines if line.endswith("}") and line.count("{") == line.count("}")]
    return records


def read_events(node_directory: Path, name: str, start_time: float = 0.0) -> list[Record]:
    """Return the events of kind `name` that a node has emitted since `start_time`."""
    records = read_lines(node_directory / "events.jsonl")
    return [record for record in records if record["event"] == name and record["time"] >= start_time]


def try_command(
    *arguments: object, timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS
) -> subprocess.CompletedProcess[str]:
    """Run a `shapeshift` command that may fail, and capture its output."""
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, check=False)


def run_command(
    *arguments: object, timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS
) -> subprocess.CompletedProcess[str]:
    """Run a `shapeshift` command that must succeed, and capture its output."""
    result = try_command(*arguments, timeout_seconds=timeout_seconds)
    try:
        result.check_returncode()
    except subprocess.CalledProcessError as error:
        error.add_note(result.stdout + result.stderr)
        raise
    return result


def query_status(directory: Path) -> Record:
    """Return the status of a node or cluster, or an empty record if it does not answer."""
    result = try_command("status", "--json", "--data-dir", directory)
    return dict(json.loads(result.stdout)) if result.returncode == 0 else {}


def allocate_http_address() -> str:
    """Return a free loopback address."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


class RunningCluster:
    """`shapeshift local` in `output_directory`, and the nodes that the caller starts beside it."""

    timeout_seconds: float = 900

    def __init__(self, output_directory: Path, options: list[object], stack: ExitStack) -> None:
        output_directory.mkdir(parents=True)
        self.output_directory = output_directory
        self.directory = output_directory / "cluster"
        self.restarted_processes: list[subprocess.Popen[bytes]] = []
        self._stack = stack
        self.supervisor = self.spawn_process("local", "--data-dir", self.directory, *options)

    def spawn_process(self, command: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Start a `shapeshift` command, which is killed with the cluster."""
        with (self.output_directory / f"{command}.txt").open("a") as output:
            process = subprocess.Popen([BINARY, command, *map(str, arguments)], stdout=output, stderr=output)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def prepare_joiner(self, directory: Path, is_vetted: bool = False) -> str:
        """Give a new node a key, an invitation, and a member's emulated link and thread count. Return its identity."""
        directory.mkdir(mode=0o700)
        identity = run_command("keygen", "--output", directory / "identity.key").stdout.strip()
        token = run_command("invite", "--data-dir", self.directory, *(["--vetted", identity] if is_vetted else []))
        file = json.loads((Path(self.read_nodes()[-1]["data_dir"]) / "node.json").read_text())
        file["settings"].update(invitation=token.stdout.strip(), listen=None, dataset_directory=None, http=None)
        (directory / "node.json").write_text(json.dumps(file))
        return identity

    def run_json_command(self, *arguments: object) -> Any:
        """Return the decoded output of a command on the cluster's directory."""
        return json.loads(run_command(*arguments, "--data-dir", self.directory).stdout)

    def wait_until(
        self, description: str, condition: Callable[[], object], timeout_seconds: float | None = None
    ) -> None:
        """Poll `condition` while `local` runs. A missing file or a refused connection counts as false."""
        deadline = time.monotonic() + (timeout_seconds or self.timeout_seconds)
        while True:
            # `local` may satisfy `condition` just before it exits.
            has_exited = self.supervisor.poll() is not None
            with suppress(OSError):
                if condition():
                    return
            if has_exited or time.monotonic() > deadline:
                raise TimeoutError(f"expected {description}; the cluster's output ends:\n{self.read_output()[-2000:]}")
            time.sleep(0.1)

    def kill_stage(self, stage_index: int) -> list[Record]:
        """Kill every node of a stage, and return their entries of nodes.json."""
        stage_nodes = [node for node in self.read_nodes() if node["stage_index"] == stage_index]
        for node in stage_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        return stage_nodes

    def restart_nodes(self, nodes: list[Record]) -> None:
        """Run the `command` of each of these entries of nodes.json."""
        self.restarted_processes += [self.spawn_process(*node["command"][1:]) for node in nodes]

    def read_output(self) -> str:
        """Return what `local` has printed."""
        return (self.output_directory / "local.txt").read_text()

    def read_nodes(self) -> list[Record]:
        """Return the entries of nodes.json."""
        return list(json.loads((self.directory / "nodes.json").read_text()))

    def read_steps(self) -> list[Record]:
        """Return the saved steps with their times."""
        return read_lines(self.directory / "steps.jsonl")

    def check_history(self, rotation_timeout: str = "2m") -> str:
        """Fail on a violated promise or a failed node, and return the checker's summary."""
        if failures := [line for line in self.read_output().splitlines() if line.startswith("warning: the node")]:
            raise RuntimeError("\n".join(failures))
        options = ["--data-dir", self.output_directory, "--rotation-timeout", rotation_timeout]
        return run_command("check-history", *options, timeout_seconds=None).stdout.strip()


@contextmanager
def start_cluster(output_directory: Path, config: Path, scenario: Path, *options: object) -> Iterator[RunningCluster]:
    """Run a cluster for the duration of the context."""
    with ExitStack() as stack:
        yield RunningCluster(output_directory, ["--config", config, "--scenario", scenario, *options], stack)
