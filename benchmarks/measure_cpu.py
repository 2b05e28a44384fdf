"""Runs the first steps of a local cluster, and prints its rate and its nodes' CPU time, memory and connections.

Linux only.
"""

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from running_cluster import Record, read_lines
from trace_steps import read_histories

SAMPLED_NODE_COUNT = 24
COUNTED_EVENTS = ("became_lead", "became_coordinator", "caught_up", "aborted", "quarantined", "stage_shrunk")


def read_save_intervals(directory: Path) -> list[float]:
    records = read_lines(directory / "steps.jsonl")
    return [record["interval_seconds"] for record in records if "interval_seconds" in record]


def wait_for_step(process: subprocess.Popen[bytes], directory: Path, step: int, deadline: float) -> None:
    while len(read_save_intervals(directory)) < step and time.monotonic() < deadline:
        if process.poll() is not None:
            raise SystemExit(f"`local` exited with {process.returncode} before step {step}")
        time.sleep(0.05)


def list_child_ids(parent_id: int) -> list[str]:
    return Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text().split()


def read_thread_nanoseconds(parent_id: int) -> Counter[str]:
    """Sums the CPU time of the children's threads by name."""
    times: Counter[str] = Counter()
    for child_id in list_child_ids(parent_id):
        with suppress(OSError):
            for thread in Path(f"/proc/{child_id}/task").iterdir():
                name = "network" if thread.name == child_id else (thread / "comm").read_text().strip()
                times[name] += int((thread / "schedstat").read_text().split()[0])
    return times


def read_anonymous_megabytes(parent_id: int) -> list[float]:
    """Returns each child's resident memory, without the code that all share."""
    sizes = []
    for child_id in list_child_ids(parent_id):
        with suppress(OSError):
            lines = Path(f"/proc/{child_id}/status").read_text().splitlines()
            sizes += [int(line.split()[1]) * 1024 / 1e6 for line in lines if line.startswith("RssAnon")]
    return sizes


def query_node_status(binary: str, node: Record) -> Record:
    """Returns an empty record if the node does not answer."""
    command = [binary, "status", "--json", "--data-dir", node["data_dir"]]
    return dict(json.loads(subprocess.run(command, capture_output=True, text=True, check=False).stdout or "{}"))


def describe_connections(binary: str, directory: Path) -> str:
    nodes = json.loads((directory / "nodes.json").read_text())
    statuses = [query_node_status(binary, node) for node in nodes[:: max(1, len(nodes) // SAMPLED_NODE_COUNT)]]
    counts = [status["connection_count"] for status in statuses if "connection_count" in status] or [0]
    coordinators = {status.get("coordinator") for status in statuses}
    statuses = [query_node_status(binary, node) for node in nodes if node["identity"] in coordinators]
    coordinator_count = max((status.get("connection_count", 0) for status in statuses), default=0)
    return f"connections: median {statistics.median(counts):.0f}, coordinator {coordinator_count}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `local`.", allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/shapeshift")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--first-step", type=int, default=1, help="the measurement starts once this step is saved")
    parser.add_argument("--last-step", type=int, default=10)
    parser.add_argument("--max-seconds", type=float, default=3600, help="ends the run before --last-step")
    arguments, local_options = parser.parse_known_args()
    directory, first_step, last_step = arguments.data_dir, arguments.first_step, arguments.last_step
    if directory.exists() or not 1 <= first_step < last_step:
        parser.error(f"--data-dir {directory} must not exist, and --first-step must be from 1 to {last_step - 1}")
    command = [arguments.binary, "local", "--data-dir", directory, *local_options]
    launch_time = time.monotonic()
    with subprocess.Popen(command) as process:
        try:
            wait_for_step(process, directory, first_step, launch_time + arguments.max_seconds)
            start_times, start_time = read_thread_nanoseconds(process.pid), time.time()
            startup_seconds = time.monotonic() - launch_time
            wait_for_step(process, directory, last_step, launch_time + arguments.max_seconds)
            intervals, end_time = read_save_intervals(directory), time.time()
            times = read_thread_nanoseconds(process.pid) - start_times
            sizes = read_anonymous_megabytes(process.pid)
            connections = describe_connections(arguments.binary, directory)
        finally:
            process.kill()

    print(f"{len(sizes)} nodes; anonymous MB: mean {statistics.mean(sizes):.1f}, max {max(sizes):.0f}; {connections}")
    measured = intervals[first_step:]
    if not measured:
        raise SystemExit(f"only {len(intervals)} steps were saved within --max-seconds {arguments.max_seconds}")
    batch_tokens = json.loads((directory / "genesis.json").read_text())["config"]["training"]["batch_tokens"]
    events = (event for history in read_histories(directory) for event in history)
    event_counts = Counter(event["event"] for event in events if start_time <= event["time"] <= end_time)
    print(f"steps {first_step + 1} to {len(intervals)}, from {startup_seconds:.0f} s after the start:", end=" ")
    print(", ".join(f"{event_counts[name]} {name}" for name in COUNTED_EVENTS if event_counts[name]))
    divisor = 1e6 * len(sizes) * len(measured)
    print(f"CPU ms a node and step: {times.total() / divisor:.1f};", end=" ")
    print(", ".join(f"{name} {value / divisor:.1f}" for name, value in times.most_common(4)))
    print(f"save intervals, s: median {statistics.median(measured):.2f}, longest", end=" ")
    longest = sorted(range(first_step, len(intervals)), key=lambda index: -intervals[index])[:3]
    print(", ".join(f"{intervals[index]:.1f} from {sum(intervals[:index]):.0f}" for index in longest))
    print(f"{len(measured) * batch_tokens / sum(measured):.0f} tokens/s")


if __name__ == "__main__":
    main()
