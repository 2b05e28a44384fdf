"""A local cluster that a fault benchmark starts, observes and disturbs."""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("SHAPESHIFT_BINARY", str(ROOT / "target/release/shapeshift"))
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


def run_command(*arguments: object) -> str:
    """Return the output of a `shapeshift` command that must succeed."""
    return subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def query_status(directory: Path) -> Record:
    """Return the status of a node or cluster, or an empty record if it does not answer."""
    result = subprocess.run([BINARY, "status", "--json", "--data-dir", directory], capture_output=True, check=False)
    return dict(json.loads(result.stdout)) if result.returncode == 0 else {}


class RunningCluster:
    """`shapeshift local` in `output_directory`, and the nodes that the benchmark starts beside it."""

    def __init__(self, output_directory: Path, options: list[object], stack: ExitStack) -> None:
        output_directory.mkdir(parents=True)
        self.output_directory = output_directory
        self.directory = output_directory / "cluster"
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
        identity = run_command("keygen", "--output", directory / "identity.key").strip()
        token = run_command("invite", "--data-dir", self.directory, *(["--vetted", identity] if is_vetted else []))
        file = json.loads((Path(self.read_nodes()[-1]["data_dir"]) / "node.json").read_text())
        file["settings"].update(invitation=token.strip(), listen=None, dataset_directory=None, http=None)
        (directory / "node.json").write_text(json.dumps(file))
        return identity

    def wait_until(self, condition: Callable[[], object], timeout_seconds: float = 900) -> None:
        """Poll `condition` while `local` runs."""
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if self.supervisor.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the cluster ended or made no progress; see {self.output_directory}")
            time.sleep(0.2)

    def read_nodes(self) -> list[Record]:
        """Return the entries of nodes.json."""
        return list(json.loads((self.directory / "nodes.json").read_text()))

    def read_steps(self) -> list[Record]:
        """Return the saved steps with their times."""
        return read_lines(self.directory / "steps.jsonl")

    def check_history(self, rotation_timeout: str = "2m") -> str:
        """Fail on a violated promise or a failed node, and return the checker's summary."""
        log = (self.output_directory / "local.txt").read_text()
        if failures := [line for line in log.splitlines() if line.startswith("warning: the node")]:
            raise RuntimeError("\n".join(failures))
        options = ["--data-dir", self.output_directory, "--rotation-timeout", rotation_timeout]
        return run_command("check-history", *options).strip()


@contextmanager
def start_cluster(output_directory: Path, config: Path, scenario: Path, *options: object) -> Iterator[RunningCluster]:
    """Run a cluster for the duration of the context."""
    with ExitStack() as stack:
        yield RunningCluster(output_directory, ["--config", config, "--scenario", scenario, *options], stack)
