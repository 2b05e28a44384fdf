"""Run a tiny model through many steps and rotations with churn, and check that no node's resources grow.

At each checkpoint it checks the histories, samples every node, and restarts one voter and one other replica.
"""

import os
import signal
import statistics
import sys
import time
from functools import partial
from pathlib import Path

from running_cluster import ROOT, RunningCluster, create_parser, query_status, read_events, start_cluster

CHECKPOINT_COUNT = 10
SAMPLE_COUNT = 10
# The last third of the checkpoints may exceed the first third by this factor.
MAX_GROWTH = 1.5
COLUMNS = ["state kB", "memory MB", "descriptors", "restart s"]


def sum_file_sizes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.glob("*"))


def sample_nodes(cluster: RunningCluster) -> list[float]:
    """Return the largest state, resident memory and descriptor count among the running nodes."""
    samples = []
    for node in cluster.read_nodes():
        directory, process = Path(node["data_dir"]), Path(f"/proc/{node['pid']}")
        try:
            memory_bytes = int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            disk_kilobytes = sum_file_sizes(directory / "state") / 1e3
            samples.append([disk_kilobytes, memory_bytes / 1e6, len(list((process / "fd").iterdir()))])
        except OSError:
            continue  # The process has ended, or has deleted a file.
    time.sleep(0.2)
    return [max(column) for column in zip(*samples, strict=True)]


def measure_restart(cluster: RunningCluster, stage_index: int) -> float:
    """Return the seconds from a node's start after SIGKILL until it has written a new version."""
    node = [node for node in cluster.read_nodes() if node["stage_index"] == stage_index][-1]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.1)
    start_time = time.time()
    process = cluster.spawn_process("node", "--data-dir", node["data_dir"])
    list_writes = partial(read_events, Path(node["data_dir"]), "version_durable", start_time)
    # Churn may remove the node first.
    cluster.wait_until("a write or an exit", lambda: list_writes() or process.poll() is not None)
    return next((event["time"] - start_time for event in list_writes()), 0.0)


def has_reached_count(cluster: RunningCluster, count: int) -> bool:
    status = query_status(cluster.directory)
    return bool(min(status.get("saved_step", 0), status.get("rotation_count", 0)) >= count)


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--count", type=int, default=10_000, help="the least number of steps and of rotations")
    arguments = parser.parse_args()
    files = ROOT / "benchmarks/configs/soak.toml", ROOT / "scenarios/soak.toml"
    rows = []
    print("| steps | rotations | identities | " + " | ".join(COLUMNS) + " |")
    with start_cluster(arguments.output_directory, *files) as cluster:
        for index in range(1, CHECKPOINT_COUNT + 1):
            cluster.wait_until(
                "the next checkpoint", partial(has_reached_count, cluster, arguments.count * index // CHECKPOINT_COUNT)
            )
            samples = [sample_nodes(cluster) for _ in range(SAMPLE_COUNT)]
            row = [statistics.median(column) for column in zip(*samples, strict=True)]
            rows.append([*row, max(measure_restart(cluster, stage_index) for stage_index in (0, 1))])
            summary, status = cluster.check_history(), query_status(cluster.directory)
            identity_count = len(list(cluster.directory.glob("node-*")))
            counts = f"| {status.get('saved_step')} | {status.get('rotation_count')} | {identity_count} | "
            print(counts + " | ".join(f"{value:.1f}" for value in rows[-1]) + " |", flush=True)
    print(summary)
    third = CHECKPOINT_COUNT // 3
    columns = zip(COLUMNS, zip(*rows, strict=True), strict=True)
    grown = [name for name, values in columns if statistics.median(values[-third:]) > MAX_GROWTH * max(values[:third])]
    print(f"Grew by more than {MAX_GROWTH} times: {', '.join(grown)}" if grown else "All resources stayed flat.")
    return len(grown)


if __name__ == "__main__":
    sys.exit(main())
