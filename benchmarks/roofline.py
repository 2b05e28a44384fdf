"""Computes the roofline of a cluster from its nodes' stages, links and compute speeds.

No plan has a shorter step than either of two limits:

Latency: each replica works without a pause from the earliest time that a microbatch can reach it until the latest time
that one can leave it. The shortest time in which that handles the batch is divided by the steps in flight.

Capacity: within one step, a replica computes and uploads its microbatches and its weight gradient. The gradient must
also reach the shards' owners and return within one step, because each update needs the previous one.

Loss, churn, the broadcast, the update and queues in other stages count as free.
"""

import argparse
import csv
import json
import math
import os
import tomllib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path

from trace_steps import read_histories

# The forward pass, the input gradient and the deferred weight gradient each take this part of the compute time.
PASS_FRACTION = 1 / 3


@dataclass
class Machine:
    stage_index: int
    region: int
    round_trip_seconds: list[float]
    uplink_bits_per_second: float
    slowdown: float


@dataclass
class Replica:
    region: int
    round_trip_seconds: list[float]
    tensor_count: int
    tensor_seconds: float
    gradient_seconds: float
    compute_seconds: float
    # The shortest round trips to stage 0 and to the last stage, without this replica's own time.
    upstream_seconds: float = 0
    downstream_seconds: float = 0

    def get_transit_seconds(self) -> float:
        return self.tensor_count * self.tensor_seconds + 2 * PASS_FRACTION * self.compute_seconds

    def get_route_seconds(self) -> float:
        return self.upstream_seconds + self.get_transit_seconds() + self.downstream_seconds

    def compute_capacity(self, step_seconds: float) -> float:
        """Returns the most microbatches that fit into a step, by the limits of one direction, both, and all passes."""
        if step_seconds < self.get_route_seconds():
            return 0
        pass_seconds = PASS_FRACTION * self.compute_seconds
        return min(
            1 + (step_seconds - self.get_route_seconds()) / max(self.tensor_seconds, pass_seconds),
            (step_seconds - self.upstream_seconds) / max(self.tensor_count * self.tensor_seconds, 2 * pass_seconds),
            step_seconds / self.compute_seconds,
        )


def read_local_machines(directory: Path) -> Iterator[Machine]:
    """Yields the initial nodes of a local cluster, also those that churn has replaced."""
    profile_count = 1 + max(
        node["profile_index"] for node in json.loads((directory / "cluster.json").read_text())["nodes"]
    )
    for path in sorted(directory.glob("node-*/node.json"))[:profile_count]:
        supervision = json.loads(path.read_text())["settings"]["supervision"]
        link = supervision["link"]
        if not link or not link["uplink_bits_per_second"]:
            raise SystemExit(f"{path} has no emulated uplink rate")
        events = next(read_histories(path.parent))
        yield Machine(
            stage_index=next(event["stage_index"] for event in events if event["event"] == "registered"),
            region=link["region"],
            round_trip_seconds=[
                time["secs"] + time["nanos"] / 1e9 for time in link["round_trip_times"][link["region"]]
            ],
            uplink_bits_per_second=link["uplink_bits_per_second"],
            slowdown=supervision["compute_slowdown"],
        )


def read_listed_machines(path: Path, scenario_path: Path) -> Iterator[Machine]:
    """Yields the rows of a CSV file, with the round trips of a scenario, which must be in milliseconds."""
    regions = tomllib.loads(scenario_path.read_text())["regions"]

    def get_round_trip_seconds(names: set[str]) -> float:
        listed = [pair["round_trip"] for pair in regions.get("pairs", []) if set(pair["names"]) == names]
        text = listed[0] if listed else regions["round_trip_within" if len(names) == 1 else "round_trip_between"]
        return float(text.removesuffix("ms")) / 1000

    for stage_index, region, megabits, slowdown in csv.reader(path.read_text().splitlines()):
        round_trips = [get_round_trip_seconds({region, name}) for name in regions["names"]]
        yield Machine(
            int(stage_index), regions["names"].index(region), round_trips, 1e6 * float(megabits), float(slowdown)
        )


def build_stages(
    machines: list[Machine], microbatch_seconds: float, tensor_bytes: int, gradient_bytes: int
) -> list[list[Replica]]:
    """Returns the replicas of each stage. Times other than `gradient_seconds` are for one microbatch."""
    last_stage_index = max(machine.stage_index for machine in machines)
    stages: dict[int, list[Replica]] = defaultdict(list)
    for machine in machines:
        replica = Replica(
            region=machine.region,
            round_trip_seconds=machine.round_trip_seconds,
            tensor_count=1 if machine.stage_index in (0, last_stage_index) else 2,
            tensor_seconds=8 * tensor_bytes / machine.uplink_bits_per_second,
            gradient_seconds=8 * gradient_bytes / machine.uplink_bits_per_second,
            compute_seconds=microbatch_seconds * machine.slowdown,
        )
        stages[machine.stage_index].append(replica)
    return [stages[index] for index in sorted(stages)]


def compute_shortest_round_trips(stages: list[list[Replica]]) -> None:
    def get_hop_seconds(replica: Replica, peer: Replica) -> float:
        return replica.round_trip_seconds[peer.region] + peer.get_transit_seconds()

    for previous, stage in pairwise(stages):
        for replica in stage:
            replica.upstream_seconds = min(get_hop_seconds(replica, peer) + peer.upstream_seconds for peer in previous)
    for following, stage in pairwise(reversed(stages)):
        for replica in stage:
            replica.downstream_seconds = min(
                get_hop_seconds(replica, peer) + peer.downstream_seconds for peer in following
            )


def count_isolated_microbatches(stage: list[Replica], seconds: float) -> float:
    """Returns the stage's capacity in a step that has the pipeline to itself."""
    return sum(replica.compute_capacity(seconds) for replica in stage)


def count_steady_microbatches(stage: list[Replica], seconds: float) -> float:
    """Returns the stage's capacity in a full pipeline, with the shards' owners in the best region."""

    def count_microbatches(replica: Replica, owner_region: int) -> float:
        upload_seconds = seconds - replica.gradient_seconds
        if upload_seconds < replica.round_trip_seconds[owner_region]:
            return 0
        return min(upload_seconds / (replica.tensor_count * replica.tensor_seconds), seconds / replica.compute_seconds)

    return max(sum(count_microbatches(replica, owner.region) for replica in stage) for owner in stage)


def find_slowest_stage(
    stages: list[list[Replica]], count_microbatches: Callable[[list[Replica], float], float], microbatch_count: int
) -> tuple[float, int]:
    """Returns the shortest time in which every stage handles the batch, and the index of the stage that needs it."""

    def has_capacity(stage: list[Replica], milliseconds: int) -> bool:
        return count_microbatches(stage, milliseconds / 1000) >= microbatch_count

    times = [bisect_left(range(1 << 40), True, key=partial(has_capacity, stage)) / 1000 for stage in stages]
    return max(times), times.index(max(times))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("path", type=Path, help="a local cluster's directory, or a CSV file with --scenario")
    parser.add_argument("--scenario", type=Path, help="has the regions for rows of STAGE,REGION,UPLINK_MBIT,SLOWDOWN")
    parser.add_argument("--steps-in-flight", type=int, default=1)
    parser.add_argument("--gradient-bytes", type=int, default=215_000, help="wire bytes of a stage's weight gradient")
    parser.add_argument("--batch-tokens", type=int, required=True)
    parser.add_argument("--microbatch-tokens", type=int, default=128)
    parser.add_argument("--microbatch-ms", type=float, required=True, help="a stage's compute time without slowdown")
    parser.add_argument("--token-bytes", type=int, default=138, help="wire bytes of a token's activation or gradient")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="the cores that all nodes share")
    arguments = parser.parse_args()

    microbatch_seconds = arguments.microbatch_ms / 1000
    microbatch_count = math.ceil(arguments.batch_tokens / arguments.microbatch_tokens)
    path, tensor_bytes = arguments.path, arguments.token_bytes * arguments.microbatch_tokens
    machines = read_listed_machines(path, arguments.scenario) if arguments.scenario else read_local_machines(path)
    stages = build_stages(list(machines), microbatch_seconds, tensor_bytes, arguments.gradient_bytes)
    compute_shortest_round_trips(stages)
    route_seconds = min(replica.get_route_seconds() for replica in stages[0])
    latency_seconds, latency_stage = find_slowest_stage(stages, count_isolated_microbatches, microbatch_count)
    capacity_seconds, capacity_stage = find_slowest_stage(stages, count_steady_microbatches, microbatch_count)
    step_seconds = max(latency_seconds / arguments.steps_in_flight, capacity_seconds)
    machine_seconds = microbatch_count * len(stages) * microbatch_seconds / arguments.cores
    print(f"shortest route {route_seconds:.2f} s, latency limit {latency_seconds:.2f} s, set by stage {latency_stage}")
    print(f"capacity limit {capacity_seconds:.2f} s, set by stage {capacity_stage}")
    print(f"roofline {arguments.batch_tokens / step_seconds:.0f} tokens/s")
    print(f"compute limit of {arguments.cores} shared cores {arguments.batch_tokens / machine_seconds:.0f} tokens/s")


if __name__ == "__main__":
    main()
