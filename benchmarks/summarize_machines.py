"""Reports start-up time, step and rotation time, stalls and per-node resources of a run on separate machines.

The directory has one subdirectory for each node, with its `events.jsonl` and, optionally, the `status.jsonl` that
`scripts/machines/sample-status.sh` printed. The machines' clocks must agree.
"""

import argparse
import json
import statistics
from collections import Counter
from itertools import pairwise
from pathlib import Path

from trace_steps import Event, read_histories

# A save interval above this multiple of the median is listed as a stall.
STALL_FACTOR = 1.5


def print_distribution(name: str, values: list[float]) -> None:
    if values:
        print(f"{name}: median {statistics.median(values):.3f}, max {max(values):.3f} ({len(values)} values)")


def collect_first_times(events: list[Event], name: str, field: str) -> dict[int, float]:
    """Returns the earliest time of event `name` for each value of `field`, which is `step` or `epoch`."""
    times: dict[int, float] = {}
    for event in events:
        if event["event"] == name:
            times.setdefault(event.get("position", event)[field], event["time"])
    return times


def print_timing(events: list[Event], batch_tokens: int | None) -> None:
    saves = collect_first_times(events, "saved", "step")
    start_time = events[0]["time"]
    print(f"first event at {start_time:.1f}; initial weights saved {saves[0] - start_time:.1f} s later")
    intervals = {step: (earlier, later - earlier) for (_, earlier), (step, later) in pairwise(saves.items())}
    durations = [seconds for _, seconds in intervals.values()]
    print_distribution("save interval, s", durations)
    print_distribution("step 1, s", durations[:1])
    if batch_tokens is not None and len(durations) > 1:
        rates = [batch_tokens / statistics.fmean(values) for values in (durations, durations[1:])]
        print(f"saved tokens/s: {rates[0]:.0f} over {len(durations)} steps; {rates[1]:.0f} without step 1")
    for step, (time, seconds) in intervals.items():
        if seconds > STALL_FACTOR * statistics.median(durations):
            print(f"  step {step}: {seconds:.1f} s, from {time:.1f} to {time + seconds:.1f}")

    epoch_saves = collect_first_times(events, "saved", "epoch")
    rotations = collect_first_times(events, "rotation_begun", "epoch")
    rotation_seconds = [epoch_saves[epoch] - time for epoch, time in rotations.items() if epoch in epoch_saves]
    print_distribution("rotation from announcement to save, s", rotation_seconds)
    folds = [event["position"] for event in events if event["event"] == "saved" and event["is_rotation"]]
    fold_delays = {fold["epoch"]: epoch_saves[fold["epoch"]] - saves[fold["step"]] for fold in folds}
    print_distribution("rotation saved after its step, s", list(fold_delays.values()))
    # A fold delays the step after it. Step 1 has costs of its own.
    fold_steps = {fold["step"] for fold in folds}
    for name, follows_fold in (("after a rotation", True), ("after no rotation", False)):
        steps = [step for step in intervals if step > 1 and (step - 1 in fold_steps) == follows_fold]
        print_distribution(f"save interval {name}, s", [intervals[step][1] for step in steps])
    print("rejections:", Counter(event["reason"] for event in events if event["event"] == "rejected").most_common(5))


def print_resources(directory: Path) -> None:
    """Uses consecutive samples of one process between which a step was saved."""
    pairs: list[tuple[Event, Event]] = []
    for path in directory.rglob("status.jsonl"):
        samples = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        pairs += [
            (earlier, later)
            for earlier, later in pairwise(samples)
            if earlier["pid"] == later["pid"] and earlier["saved_step"] < later["saved_step"]
        ]
    for role, is_coordinator in (("node", False), ("coordinator", True)):
        selected = [(earlier, later) for earlier, later in pairs if later["is_coordinator"] == is_coordinator]
        print_distribution(f"{role}: connections", [later["connection_count"] for _, later in selected])
        print_distribution(f"{role}: peak memory, MB", [later["peak_memory_bytes"] / 1e6 for _, later in selected])
        for counter in ("control_uplink", "uplink", "downlink"):
            rates = [
                8e-3 * (later[f"{counter}_bytes"] - earlier[f"{counter}_bytes"]) / (later["time"] - earlier["time"])
                for earlier, later in selected
            ]
            print_distribution(f"{role}: {counter}, kbit/s", rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--batch-tokens", type=int, help="also print the saved tokens a second")
    arguments = parser.parse_args()
    directory = arguments.directory
    events = sorted((event for history in read_histories(directory) for event in history), key=lambda it: it["time"])
    if not any(event["event"] == "saved" and event["position"]["step"] == 0 for event in events):
        raise SystemExit(f"{directory} has no history with the save of step 0")
    print_timing(events, arguments.batch_tokens)
    print_resources(directory)


if __name__ == "__main__":
    main()
