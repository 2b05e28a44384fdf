"""Computes the roofline of a local cluster from its nodes' emulated links and compute speeds.

A step takes the round trip of the shortest route, plus the time in which the weakest stage handles the batch when its
replicas share it in proportion to their speeds. Loss, churn, the reduction and the update count as free.
"""

import argparse
import json
import math
import os
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

# The forward pass and the input gradient are on the critical path; the weight gradient is deferred.
CRITICAL_COMPUTE_FRACTION = 2 / 3


@dataclass
class Replica:
    region: int
    round_trip_seconds: list[float]
    uplink_seconds: float
    compute_seconds: float


def read_stages(directory: Path, microbatch_seconds: float, tensor_bytes: int) -> list[list[Replica]]:
    """Returns the replicas of each stage. Times are for one microbatch, forward and backward together."""
    nodes = [node for node in json.loads((directory / "nodes.json").read_text()) if node["stage_index"] is not None]
    last_stage_index = max(node["stage_index"] for node in nodes)
    stages: dict[int, list[Replica]] = defaultdict(list)
    for node in nodes:
        supervision = json.loads((Path(node["data_dir"]) / "node.json").read_text())["settings"]["supervision"]
        link = supervision["link"]
        if not link or not link["uplink_bits_per_second"]:
            raise SystemExit(f"{node['data_dir']} has no emulated uplink rate")
        tensor_count = 1 if node["stage_index"] in (0, last_stage_index) else 2
        replica = Replica(
            region=link["region"],
            round_trip_seconds=[
                time["secs"] + time["nanos"] / 1e9 for time in link["round_trip_times"][link["region"]]
            ],
            uplink_seconds=8 * tensor_count * tensor_bytes / link["uplink_bits_per_second"],
            compute_seconds=microbatch_seconds * supervision["compute_slowdown"],
        )
        stages[node["stage_index"]].append(replica)
    return [stages[index] for index in sorted(stages)]


def compute_shortest_route_seconds(stages: list[list[Replica]]) -> float:
    onward_routes: list[tuple[Replica, float]] = []
    for stage in reversed(stages):
        routes = []
        for replica in stage:
            hops = (replica.round_trip_seconds[peer.region] + seconds for peer, seconds in onward_routes)
            transit_seconds = replica.uplink_seconds + CRITICAL_COMPUTE_FRACTION * replica.compute_seconds
            routes.append((replica, transit_seconds + min(hops, default=0)))
        onward_routes = routes
    return min(seconds for _, seconds in onward_routes)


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
    route_seconds = compute_shortest_route_seconds(stages)
    rates = [sum(1 / max(replica.uplink_seconds, replica.compute_seconds) for replica in stage) for stage in stages]
    stage_seconds = microbatch_count / min(rates)
    machine_seconds = microbatch_count * len(stages) * microbatch_seconds / arguments.cores
    print(f"shortest route {route_seconds:.2f} s, weakest stage {stage_seconds:.2f} s")
    print(f"roofline {arguments.batch_tokens / (route_seconds + stage_seconds):.0f} tokens/s")
    print(f"compute limit of {arguments.cores} shared cores {arguments.batch_tokens / machine_seconds:.0f} tokens/s")


if __name__ == "__main__":
    main()
