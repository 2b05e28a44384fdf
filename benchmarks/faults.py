"""Measure what crashes cost the peer benchmark.

quiet, churn   throughput without faults, and with ten times the mission's churn
kills          the delay of a save after a replica, a stage lead or the coordinator is killed
"""

import json
import statistics
import tomllib
from pathlib import Path

from running_cluster import ROOT, Record, create_parser, start_cluster

SCENARIOS = {"quiet": "peer", "churn": "churn", "kills": "kills"}


def print_delays(scenario: Path, faults: list[Record], steps: list[Record]) -> None:
    """A kill hits the running step or, if its stage has finished that one, the next. The worse of the two counts."""
    roles = [fault["target"].get("role", "replica") for fault in tomllib.loads(scenario.read_text())["faults"]]
    median_seconds = statistics.median(step["interval_seconds"] for step in steps)
    delays: dict[str, list[float]] = {role: [] for role in roles}
    for fault in faults:
        intervals = [step["interval_seconds"] for step in steps if step["time"] > fault["time"]][:2]
        if intervals and fault["node_indices"]:
            delays[roles[fault["fault_index"]]].append(round(max(intervals) - median_seconds, 2))
    for role, seconds in delays.items():
        print(f"killed {role}: save delayed by {seconds} s")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("benchmark", choices=SCENARIOS)
    parser.add_argument("--steps", type=int, default=60)
    arguments = parser.parse_args()
    scenario = ROOT / "scenarios" / f"{SCENARIOS[arguments.benchmark]}.toml"
    report_path = arguments.output_directory / "report.json"
    options = ["--steps", arguments.steps, "--seed", 1, "--report", report_path]
    with start_cluster(
        arguments.output_directory, ROOT / "benchmarks/configs/peer.toml", scenario, *options
    ) as cluster:
        cluster.wait_until("the report", report_path.exists, timeout_seconds=60 * arguments.steps)
        report, steps = json.loads(report_path.read_text()), cluster.read_steps()
        print(cluster.check_history())
    intervals = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in report["save_interval_seconds"].items())
    print(
        f"{arguments.benchmark}: {report['saved_tokens_per_second']:.0f} saved tokens/s, "
        f"{report['departure_count']} departures in {report['training_seconds']:.0f} s, save interval {intervals}"
    )
    if report["faults"]:
        print_delays(scenario, report["faults"], steps)


if __name__ == "__main__":
    main()
