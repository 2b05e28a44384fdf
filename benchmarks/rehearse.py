"""Runs a rehearsal with emulated GPUs, and reports its steady state against the limit of its links.

The first saves are left out, because the pipeline fills during them. With --crash, one replica is killed afterwards, and
the report adds the time by which the following saves are late.
"""

import argparse
import json
import statistics
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from trace_steps import read_histories

ROOT = Path(__file__).resolve().parent.parent
WARM_UP_STEP_COUNT = 2
# The steps that are in flight at a crash, and the first two under a new plan.
RECOVERY_STEP_COUNT = 4
RATE_UNITS = {"kbit": 1e3, "mbit": 1e6, "gbit": 1e9}

# The time at which each replica has passed a phase, by step, stage and phase.
PhaseTimes = dict[tuple[int, int, str], list[float]]


def read_uplink_bits_per_second(scenario_path: Path) -> float:
    """Returns the mean uplink of the scenario's nodes."""
    links = tomllib.loads(scenario_path.read_text())["links"]
    rates = [float(link["uplink"][:-4]) * RATE_UNITS[link["uplink"][-4:]] for link in links]
    return statistics.fmean(rates, [link.get("weight", 1) for link in links])


def list_node_directories(directory: Path) -> list[Path]:
    return sorted(path.parent for path in directory.rglob("events.jsonl"))


def read_uplink_counters(binary: Path, directory: Path) -> dict[str, tuple[int, float, int]]:
    """Returns each running node's stage, the present time, and the bytes that it has sent, headers included."""
    counters = {}
    for path in list_node_directories(directory):
        result = subprocess.run([binary, "status", "--json", "--data-dir", path], capture_output=True, check=False)
        if result.returncode == 0 and "uplink_bytes" in (status := json.loads(result.stdout)):
            counters[path.name] = (status["stage_index"], time.time(), status["uplink_bytes"])
    return counters


def compute_upload_bits_per_second(directory: Path) -> float:
    """Returns the mean upload of a replica during the measured steps, in the median stage."""
    first, last = json.loads((directory / "uplinks.json").read_text())
    rates = defaultdict(list)
    for name in first.keys() & last.keys():
        (stage_index, start_time, start_bytes), (_, end_time, end_bytes) = first[name], last[name]
        rates[stage_index].append(8 * (end_bytes - start_bytes) / (end_time - start_time))
    return statistics.median(map(statistics.fmean, rates.values()))


def wait_for_save(process: subprocess.Popen[bytes], directory: Path, step: int) -> None:
    while not any(step in read_save_times(path) for path in list_node_directories(directory)[:2]):
        if process.poll() is not None:
            raise SystemExit(f"`local` has exited with status {process.returncode}; see {directory / 'local.log'}")
        time.sleep(1)


def run_cluster(arguments: argparse.Namespace, last_step: int) -> None:
    """Trains until `last_step` is saved. The run keeps its configured length, on which its defaults depend."""
    directory: Path = arguments.output_directory
    directory.mkdir(parents=True)
    scenario = arguments.scenario.read_text()
    if arguments.crash is not None:
        position = f"{{ step = {WARM_UP_STEP_COUNT + arguments.steps + 1} }}"
        scenario += f'\n[[faults]]\naction = "kill"\non = {{ event = "saved", position = {position} }}\n'
        scenario += f"target = {{ stages = [{arguments.crash}], count = 1 }}\n"
    (directory / "scenario.toml").write_text(scenario)
    command = [arguments.binary, "local", "--config", arguments.config, "--scenario", directory / "scenario.toml"]
    command += ["--data-dir", directory / "cluster", "--seed", "1"]
    with (directory / "local.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            counters = []
            for step in [WARM_UP_STEP_COUNT, WARM_UP_STEP_COUNT + arguments.steps]:
                wait_for_save(process, directory, step)
                counters.append(read_uplink_counters(arguments.binary, directory))
            (directory / "uplinks.json").write_text(json.dumps(counters))
            wait_for_save(process, directory, last_step)
        finally:
            process.terminate()


def read_save_times(directory: Path) -> dict[int, float]:
    times: dict[int, float] = {}
    for event in (event for events in read_histories(directory) for event in events):
        if event["event"] == "saved" and not event["is_rotation"]:
            step, save_time = int(event["position"]["step"]), float(event["time"])
            times[step] = min(times.get(step, save_time), save_time)
    return times


def read_events(directory: Path) -> tuple[PhaseTimes, Counter[str]]:
    """Returns the times of the steps' phases, and the number of events of each kind."""
    times: PhaseTimes = defaultdict(list)
    counts: Counter[str] = Counter()
    for events in read_histories(directory):
        stage_index = next((event["stage_index"] for event in events if event["event"] == "registered"), -1)
        for event in events:
            counts[event["event"]] += 1
            if event["event"] == "step_phase":
                times[event["position"]["step"], stage_index, event["phase"]].append(event["time"])
    return times, counts


def summarize_run(arguments: argparse.Namespace) -> dict[str, Any]:
    command = [arguments.binary, "estimate", "--json", "--config", arguments.config, "--scenario", arguments.scenario]
    estimate = json.loads(subprocess.check_output(command))
    saves = read_save_times(arguments.output_directory / "cluster")
    times, counts = read_events(arguments.output_directory / "cluster")
    steps = range(WARM_UP_STEP_COUNT + 1, WARM_UP_STEP_COUNT + arguments.steps + 1)
    step_seconds = (saves[steps[-1]] - saves[steps[0] - 1]) / len(steps)
    rate = estimate["saved_tokens_per_second"] * estimate["step_seconds"] / step_seconds

    uplink, link_limit = read_uplink_bits_per_second(arguments.scenario), estimate["link_limit_tokens_per_second"]
    stage_steps = [(step, stage["stage_index"]) for step in steps for stage in estimate["stages"]]
    phases = [(times[*key, "contributed"], times[*key, "gathered"]) for key in stage_steps]
    waits = [max(gathered) - start for contributed, gathered in phases for start in contributed]
    summary = {
        "saved_tokens_per_second": rate,
        "step_seconds": step_seconds,
        "save_intervals": [round(saves[step] - saves[step - 1], 1) for step in sorted(saves) if step - 1 in saves],
        "link_limit_tokens_per_second": link_limit,
        "fraction_of_link_limit": rate / link_limit,
        "fraction_of_estimate": rate / estimate["saved_tokens_per_second"],
        "uplink_use": compute_upload_bits_per_second(arguments.output_directory) / uplink,
        "stale_microbatch_fraction": estimate.get("stale_microbatch_fraction"),
        "median_contributed_to_gathered_seconds": statistics.median(waits),
        "max_contributed_to_gathered_seconds": max(waits),
        # Of that, the wait for the stage's last contributor.
        "median_contribution_skew_seconds": statistics.median(max(starts) - min(starts) for starts, _ in phases),
        "quarantine_count": counts["quarantined"],
        "has_aborted": counts["aborted"] > 0,
    }
    if arguments.crash is not None:
        recovery_seconds = saves[steps[-1] + 1 + RECOVERY_STEP_COUNT] - saves[steps[-1] + 1]
        summary["crash_cost_steps"] = recovery_seconds / step_seconds - RECOVERY_STEP_COUNT
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="if it exists, its run is only summarized")
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/shapeshift")
    parser.add_argument("--config", type=Path, default=ROOT / "benchmarks/configs/rehearsal-deep.toml")
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/rehearsal-deep.toml")
    parser.add_argument("--steps", type=int, default=4, help="the number of measured steps")
    parser.add_argument("--crash", type=int, metavar="STAGE", help="the stage that loses a replica after those steps")
    arguments = parser.parse_args()
    if not arguments.output_directory.exists():
        later_step_count = 0 if arguments.crash is None else 1 + RECOVERY_STEP_COUNT
        run_cluster(arguments, WARM_UP_STEP_COUNT + arguments.steps + later_step_count)
    summary = summarize_run(arguments)
    print(json.dumps({name: round(it, 3) if isinstance(it, float) else it for name, it in summary.items()}))


if __name__ == "__main__":
    main()
