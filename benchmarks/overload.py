"""Offers a local cluster a multiple of the requests that it can answer, and reports how it degrades and recovers.

The clients never give up. It exits with 1 if saves or rotations stop, a replica loses its work, a node exceeds its
memory budget, a charge is wrong, or the cluster recovers late.
"""

import argparse
import asyncio
import itertools
import random
import resource
import statistics
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import aiohttp
from completion_client import Answer, request_answer
from running_cluster import RunningCluster, allocate_http_address, create_parser, query_status, start_cluster

CONFIG = """
model = { stage_count = 2, width = 256, ffn_width = 256, head_count = 2, sequence_length = 128 }
training = { steps = 1000000, batch_tokens = 768 }
rotation = { interval = "10s" }
"""
CAPACITY_CLIENT_COUNT = 300
PHASE_SECONDS = 30
NORMAL_LOAD_FACTOR = 0.3
MAX_RECOVERY_SECONDS = 30
# The shortest stall timeout of the coordinator.
MAX_SAVE_INTERVAL_SECONDS = 30
MAX_ROTATION_INTERVAL_SECONDS = 60


@dataclass
class Sample:
    time: float
    step: int
    epoch: int
    unavailable_count: int


class Load:
    def __init__(self, cluster: RunningCluster, session: aiohttp.ClientSession, url: str) -> None:
        self.cluster, self.session, self.url = cluster, session, url
        self.api_key = (cluster.directory / "api-key").read_text().strip()
        self.answers: list[Answer] = []
        self.samples: list[Sample] = []

    async def send_request(self) -> None:
        prompt = [random.randrange(97, 123) for _ in range(random.choice([4, 8, 8, 60]))]
        request = {"prompt": prompt, "max_tokens": random.choice([4, 16, 30, 60])}
        self.answers.append(await request_answer(self.session, self.url, self.api_key, request))

    async def measure_capacity(self) -> float:
        """Returns the answers a second of a closed loop, in the second of two phases."""
        start_time = time.monotonic() + PHASE_SECONDS

        async def run_client() -> None:
            while time.monotonic() < start_time + PHASE_SECONDS:
                await self.send_request()

        await asyncio.gather(*(run_client() for _ in range(CAPACITY_CLIENT_COUNT)))
        return self.compute_answer_rate(start_time, start_time + PHASE_SECONDS)

    async def offer_load(self, tasks: asyncio.TaskGroup, rate: float, seconds: float) -> tuple[float, float]:
        """Starts requests with Poisson arrivals, and returns the start and the end of the phase."""
        start_time = arrival_time = time.monotonic()
        while (arrival_time := arrival_time + random.expovariate(rate)) < start_time + seconds:
            await asyncio.sleep(arrival_time - time.monotonic())
            tasks.create_task(self.send_request())
        return start_time, time.monotonic()

    async def sample_status(self) -> None:
        while True:
            if status := await asyncio.to_thread(query_status, self.cluster.directory):
                count = sum(not member["is_available"] for stage in status["stages"] for member in stage["members"])
                self.samples.append(Sample(time.monotonic(), status["saved_step"], status["epoch"], count))
            await asyncio.sleep(0.5)

    def compute_answer_rate(self, start_time: float, end_time: float) -> float:
        end_times = [answer.token_times[-1] for answer in self.answers if answer.finish_reason]
        return sum(start_time <= value < end_time for value in end_times) / (end_time - start_time)

    def list_first_token_seconds(self, start_time: float, end_time: float) -> list[float]:
        answers = [answer for answer in self.answers if start_time <= answer.start_time < end_time]
        return [answer.token_times[0] - answer.start_time for answer in answers if answer.finish_reason]

    def print_phase(self, name: str, start_time: float, end_time: float) -> None:
        steps = [sample.step for sample in self.samples if start_time <= sample.time < end_time] or [0]
        answers = [answer for answer in self.answers if start_time <= answer.start_time < end_time]
        outcomes = Counter(answer.error["code"] if answer.error else "complete" for answer in answers)
        seconds = self.list_first_token_seconds(start_time, end_time) or [float("nan")]
        print(
            f"{name}: {self.compute_answer_rate(start_time, end_time):.1f} answers/s, "
            f"{60 * (steps[-1] - steps[0]) / (end_time - start_time):.1f} steps/min, "
            f"first token p50 {statistics.median(seconds):.1f} s max {max(seconds):.1f} s, {dict(outcomes)}"
        )

    def find_longest_interval(self, field: str) -> float:
        times = [next(group).time for _, group in itertools.groupby(self.samples, lambda it: getattr(it, field))]
        return max(later - earlier for earlier, later in itertools.pairwise([*times, self.samples[-1].time]))


async def run_phases(cluster: RunningCluster, url: str, arguments: argparse.Namespace) -> bool:
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        load = Load(cluster, session, url)
        sampler = asyncio.create_task(load.sample_status())
        capacity = await load.measure_capacity()
        print(f"capacity: {capacity:.1f} answers/s", flush=True)
        async with asyncio.TaskGroup() as tasks:
            normal = await load.offer_load(tasks, NORMAL_LOAD_FACTOR * capacity, PHASE_SECONDS)
            overload = await load.offer_load(tasks, arguments.load_factor * capacity, arguments.seconds)
            recovery = await load.offer_load(tasks, NORMAL_LOAD_FACTOR * capacity, MAX_RECOVERY_SECONDS)
            after = await load.offer_load(tasks, NORMAL_LOAD_FACTOR * capacity, PHASE_SECONDS)
        sampler.cancel()
    for name, phase in {"normal": normal, "overload": overload, "recovery": recovery, "after": after}.items():
        load.print_phase(name, *phase)
    max_normal_seconds = 2 * max(load.list_first_token_seconds(*normal))
    late_times = [
        answer.start_time
        for answer in load.answers
        if not answer.finish_reason or answer.token_times[0] - answer.start_time > max_normal_seconds
    ]
    await asyncio.sleep(5)
    usage = cluster.run_json_command("usage", "--json")["members"][0]
    delivered_tokens = sum(answer.usage["total_tokens"] for answer in load.answers if answer.usage)
    metrics = [query_status(Path(node["data_dir"])) for node in cluster.read_nodes()]
    print("peak_memory_bytes:", [it["peak_memory_bytes"] for it in metrics], "delivered_tokens:", delivered_tokens)
    figures = {
        "save_interval_seconds": (load.find_longest_interval("step"), MAX_SAVE_INTERVAL_SECONDS),
        "rotation_interval_seconds": (load.find_longest_interval("epoch"), MAX_ROTATION_INTERVAL_SECONDS),
        "unavailable_replica_count": (max(sample.unavailable_count for sample in load.samples), 0),
        "memory_budget_fraction": (max(it["peak_memory_bytes"] / it["memory_budget_bytes"] for it in metrics), 1),
        "charge_error_tokens": (abs(usage["prompt_tokens"] + usage["completion_tokens"] - delivered_tokens), 0),
        "recovery_seconds": (max([overload[1], *late_times]) - overload[1], MAX_RECOVERY_SECONDS),
    }
    for name, (value, limit) in figures.items():
        print(f"{name}: {value:.2f} (limit {limit})")
    return all(value <= limit for value, limit in figures.values())


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--link", default="10mbit,80ms")
    parser.add_argument("--sync-latency", default="200ms")
    parser.add_argument("--load-factor", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=300)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = allocate_http_address()
    with tempfile.TemporaryDirectory() as directory:
        config, scenario = Path(directory, "run.toml"), Path(directory, "scenario.toml")
        config.write_text(CONFIG)
        scenario.write_text(f'[[disks]]\nsync_latency = "{arguments.sync_latency}"\n')
        options = ["--link", arguments.link, "--http", address, "--device", "cpu"]
        with start_cluster(arguments.output_directory, config, scenario, *options) as cluster:
            cluster.wait_until("three steps", lambda: len(cluster.read_steps()) >= 3)
            cluster.wait_until("an API key", (cluster.directory / "api-key").read_text)
            has_passed = asyncio.run(run_phases(cluster, f"http://{address}", arguments))
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
