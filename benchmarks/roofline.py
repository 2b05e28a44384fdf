"""Computes the roofline of a local cluster from its nodes' emulated links and compute speeds.

The roofline is the shortest step in which the replicas of every stage can handle the batch, when each of them works
without a pause from the earliest time that a microbatch can reach it until the latest time that one can leave it. No
plan is faster. Loss, churn, the reduction, the update and queues in other stages count as free.
"""

import argparse
import json
import math
import os
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

# The forward pass, the input gradient and the deferred weight gradient each take this part of the compute time.
PASS_FRACTION = 1 / 3


@dataclass
class Replica:
    region: int
    round_trip_seconds: list[float]
    tensor_count: int
    tensor_seconds: float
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


def read_stages(directory: Path, microbatch_seconds: float, tensor_bytes: int) -> list[list[Replica]]:
    """Returns the replicas of each stage. Times are for one microbatch."""
    nodes = [node for node in json.loads((directory / "nodes.json").read_text()) if node["stage_index"] is not None]
    last_stage_index = max(node["stage_index"] for node in nodes)
    stages: dict[int, list[Replica]] = defaultdict(list)
    for node in nodes:
        supervision = json.loads((Path(node["data_dir"]) / "node.json").read_text())["settings"]["supervision"]
        link = supervision["link"]
        if not link or not link["uplink_bits_per_second"]:
            raise SystemExit(f"{node['data_dir']} has no emulated uplink rate")
        replica = Replica(
            region=link["region"],
            round_trip_seconds=[
                time["secs"] + time["nanos"] / 1e9 for time in link["round_trip_times"][link["region"]]
            ],
            tensor_count=1 if node["stage_index"] in (0, last_stage_index) else 2,
            tensor_seconds=8 * tensor_bytes / link["uplink_bits_per_second"],
            compute_seconds=microbatch_seconds * supervision["compute_slowdown"],
        )
        stages[node["stage_index"]].append(replica)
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


def find_min_step_seconds(stage: list[Replica], microbatch_count: int) -> float:
    def has_capacity(milliseconds: int) -> bool:
        return sum(replica.compute_capacity(milliseconds / 1000) for replica in stage) >= microbatch_count

    return bisect_left(range(1 << 40), True, key=has_capacity) / 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a local cluster's directory")
    parser.add_argument("--batch-tokens", type=int, required=True)
    parser.add_argument("--microbatch-tokens", type=int, default=128)
    parser.add_argument("--microbatch-ms", type=float, required=True, help="a stage's compute time without slowdown")
    parser.add_argument("--token-bytes", type=int, default=138, help="wire bytes of a token's activation or gradient")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="the cores that all nodes share")
    arguments = parser.parse_args()

    microbatch_seconds = arguments.microbatch_ms / 1000
    microbatch_count = math.ceil(arguments.batch_tokens / arguments.microbatch_tokens)
    stages = read_stages(arguments.directory, microbatch_seconds, arguments.token_bytes * arguments.microbatch_tokens)
    compute_shortest_round_trips(stages)
    route_seconds = min(replica.get_route_seconds() for replica in stages[0])
    step_seconds, stage_index = max(
        (find_min_step_seconds(stage, microbatch_count), stage_index) for stage_index, stage in enumerate(stages)
    )
    machine_seconds = microbatch_count * len(stages) * microbatch_seconds / arguments.cores
    print(f"shortest route {route_seconds:.2f} s, shortest step {step_seconds:.2f} s, set by stage {stage_index}")
    print(f"roofline {arguments.batch_tokens / step_seconds:.0f} tokens/s")
    print(f"compute limit of {arguments.cores} shared cores {arguments.batch_tokens / machine_seconds:.0f} tokens/s")


if __name__ == "__main__":
    main()
