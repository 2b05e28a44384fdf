"""Shows where the critical path of a step spends its time, from the nodes' event histories.

The path follows the last microbatch from the start of a step at stage 0, through every stage and back, to the start of
the first step that begins after its reduction. Its parts add up to the step's latency,
also when the machines' clocks differ.
"""

import argparse
import json
import statistics
from collections import defaultdict
from collections.abc import Iterator
from itertools import count, pairwise
from pathlib import Path
from typing import Any

Event = dict[str, Any]
# The latest time of each phase, by step and stage.
PhaseTimes = dict[int, dict[tuple[int, str], float]]


def read_histories(directory: Path) -> Iterator[list[Event]]:
    """Yields each node's events, oldest first. Lines that a crash tore are skipped."""
    for path in directory.rglob("events.jsonl"):
        events = []
        for part in sorted(path.parent.glob("events.jsonl*"), reverse=True):
            for line in part.read_text().splitlines():
                try:
                    events.append(json.loads(line))
                except json.JSONDecodeError:
                    continue
        yield events


def collect_phase_times(directory: Path) -> PhaseTimes:
    times: PhaseTimes = defaultdict(dict)
    for events in read_histories(directory):
        stage_index = next((event["stage_index"] for event in events if event["event"] == "registered"), None)
        for event in events:
            if stage_index is None or event["event"] not in ("step_phase", "step_started", "saved"):
                continue
            if not event.get("is_rotation"):
                phases, time = times[event["position"]["step"]], float(event["time"])
                key = (int(stage_index), str(event.get("phase", event["event"])))
                choose = min if event["event"] == "saved" else max
                phases[key] = choose(phases.get(key, time), time)
    return times


def split_step(
    phases: dict[tuple[int, str], float], next_start: float, hop_floor: dict[str, float]
) -> dict[str, float]:
    last_stage = max(stage_index for stage_index, _ in phases)
    path = [("", (0, "step_started"))]
    for stage_index in range(last_stage):
        path.append(("compute, forward", (stage_index, "last_forward_done")))
        path.append(("queueing, forward", (stage_index + 1, "last_input_received")))
    for stage_index in range(last_stage, 0, -1):
        path.append(("compute, backward", (stage_index, "last_backward_done")))
        path.append(("queueing, backward", (stage_index - 1, "last_gradient_received")))
    path += [("compute, backward", (0, "last_backward_done")), ("reduction", (0, "gathered"))]

    parts: dict[str, float] = defaultdict(float)
    for name, seconds in hop_floor.items():
        parts[name] = 2 * last_stage * seconds
        parts["queueing, forward"] -= last_stage * seconds
        parts["queueing, backward"] -= last_stage * seconds
    for (_, earlier), (name, later) in pairwise(path):
        parts[name] += phases[later] - phases[earlier]
    parts["update and fold"] = next_start - phases[0, "gathered"]
    parts["step"] = next_start - phases[0, "step_started"]
    parts["commit (overlaps the next step)"] = phases[0, "saved"] - phases[0, "gathered"]
    return parts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a local cluster's directory, or copies of node directories")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="separates propagation from queueing")
    parser.add_argument("--serialization-ms", type=float, default=0, help="link time of one microbatch")
    parser.add_argument("--batch-tokens", type=int, help="also prints saved tokens per second")
    parser.add_argument("--per-step", action="store_true", help="prints one JSON object a step")
    arguments = parser.parse_args()
    hop_floor = {"propagation": arguments.round_trip_ms / 2000, "serialization": arguments.serialization_ms / 1000}

    times = collect_phase_times(arguments.directory)
    steps = []
    for step in sorted(times):
        try:
            later_starts = (times.get(later, {})[0, "step_started"] for later in count(step + 1))
            next_start = next(time for time in later_starts if time >= times[step][0, "gathered"])
            steps.append(split_step(times[step], next_start, hop_floor))
        except (KeyError, ValueError):
            continue  # The last step, or one whose events were lost with a node.
        if arguments.per_step:
            print(json.dumps({"number": step} | {name: round(seconds, 4) for name, seconds in steps[-1].items()}))
    if not steps:
        raise SystemExit(f"{arguments.directory} has no complete step")
    print(f"{len(steps)} steps{'median ms':>31}{'mean ms':>10}{'max ms':>10}")
    for name in steps[0]:
        values = [1000 * parts[name] for parts in steps]
        print(f"{name:32}{statistics.median(values):8.0f}{statistics.mean(values):10.0f}{max(values):10.0f}")

    saves = [(step, phases[0, "saved"]) for step, phases in sorted(times.items()) if step and (0, "saved") in phases]
    if arguments.batch_tokens and saves:
        seconds = saves[-1][1] - times[saves[0][0]][0, "step_started"]
        intervals = sorted(later[1] - earlier[1] for earlier, later in pairwise(saves))
        p50, p99 = (intervals[min(len(intervals) * percent // 100, len(intervals) - 1)] for percent in (50, 99))
        rate = len(saves) * arguments.batch_tokens / seconds
        print(
            f"{len(saves)} steps in {seconds:.1f} s: {rate:.0f} saved tokens/s; interval p50 {p50:.2f} s, p99 {p99:.2f} s"
        )


if __name__ == "__main__":
    main()
