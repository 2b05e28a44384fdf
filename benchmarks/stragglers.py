"""Print the throughput before, during and after the first fault of a finished `local` run.

The fault must last 50 s, as in scenarios/intermittent-replicas.toml and scenarios/delayed-replicas.toml.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

from running_cluster import Record, read_events, read_lines

RECOVERY_SECONDS = 15
FAULT_SECONDS = 50
WARM_UP_STEP_COUNT = 3


def compute_step_rate(steps: list[Record], start_time: float, end_time: float) -> float:
    """Return saved steps per second. A step that crosses an end of the interval counts in part."""
    step_count = 0.0
    for step in steps:
        overlap = min(step["time"], end_time) - max(step["time"] - step["interval_seconds"], start_time)
        step_count += overlap / step["interval_seconds"] if overlap > 0 else 0
    return step_count / (end_time - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("report", type=Path)
    arguments = parser.parse_args()
    fault = json.loads(arguments.report.read_text())["faults"][0]
    steps, fault_time = read_lines(arguments.cluster_directory / "steps.jsonl"), fault["time"]
    normal_rate = compute_step_rate(steps, steps[WARM_UP_STEP_COUNT]["time"], fault_time)
    intervals = [
        (0, RECOVERY_SECONDS),
        (RECOVERY_SECONDS, FAULT_SECONDS),
        (FAULT_SECONDS, steps[-1]["time"] - fault_time),
    ]
    print(f"normal step {1 / normal_rate:.2f} s", end="")
    for start, end in intervals:
        fraction = compute_step_rate(steps, fault_time + start, fault_time + end) / normal_rate
        print(f"; {start} to {end:.0f} s: {fraction:.0%}", end="")
    directories = [path.parent for path in arguments.cluster_directory.rglob("events.jsonl")]
    causes = Counter(event["cause"] for directory in directories for event in read_events(directory, "quarantined"))
    print(f"; {len(fault['node_indices'])} targets, quarantines {dict(causes)}")


if __name__ == "__main__":
    main()
