"""Measures verified answers for many clients of unequal accounts at one gateway, and what they cost training.

The default model trains throughout. Account k has a share of the clients in proportion to 1 / k². Each client sends
requests one after another, and repeats a refused one after a second.
"""

import argparse
import asyncio
import random
import resource
import time
from collections import Counter
from contextlib import ExitStack

from completion_client import create_session, request_answer
from running_cluster import create_parser, run_command
from serving_load import format_percentiles
from verified_answers import PROMPT_LENGTH, PROMPT_TEXT, ServingCluster

ACCOUNT_COUNT = 10


def create_api_key(cluster: ServingCluster, name: str) -> str:
    path = cluster.output_directory / f"{name}.key"
    run_command("propose", "account", name, "--deposit", 10**9, "--api-key-file", path, "--data-dir", cluster.directory)
    return path.read_text().strip()


def compute_step_rate(cluster: ServingCluster, start_time: float) -> float:
    steps = [(step["time"], step["step"]) for step in cluster.read_steps()]
    previous_step = max(step for step_time, step in steps if step_time <= start_time)
    return float((steps[-1][1] - previous_step) / (time.time() - start_time))


async def run_clients(cluster: ServingCluster, api_keys: list[str], arguments: argparse.Namespace) -> None:
    """Clients start no request after `arguments.seconds`, and finish those that they have started."""
    generator, start_time, wall_start_time = random.Random(1), time.monotonic(), time.time()
    first_seconds: dict[str, list[float]] = {api_key: [] for api_key in api_keys}
    end_times: list[float] = []
    errors: Counter[str] = Counter()

    async def run_client(api_key: str) -> None:
        request_time = time.monotonic()
        while time.monotonic() < start_time + arguments.seconds:
            prompt = PROMPT_TEXT[generator.randrange(len(PROMPT_TEXT) - PROMPT_LENGTH) :][:PROMPT_LENGTH]
            request = {"prompt": prompt, "max_tokens": 16, "temperature": 0.7, "seed": generator.randrange(1 << 31)}
            answer = await request_answer(session, f"http://{cluster.address}", api_key, request)
            if answer.finish_reason:
                first_seconds[api_key].append(answer.token_times[0] - request_time)
                request_time = time.monotonic()
                end_times.append(request_time - start_time)
            else:
                errors[str((answer.error or {}).get("code"))] += 1
                await asyncio.sleep(1)

    async with create_session() as session:
        weights = [1 / (index + 1) ** 2 for index in range(len(api_keys))]
        clients = asyncio.gather(*map(run_client, generator.choices(api_keys, weights, k=arguments.clients)))
        await asyncio.sleep(arguments.seconds)
        print(f"training under load: {compute_step_rate(cluster, wall_start_time):.3f} steps/s")
        await clients
    groups = list(first_seconds.values())
    for name, selected in [("all accounts", groups), ("without the largest", groups[1:])]:
        print(f"first token, {name}: {format_percentiles([value for group in selected for value in group])} s")
    print(f"errors: {dict(errors)}; {len(end_times) / end_times[-1]:.2f} answers/s")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--stages", type=int, default=32)
    parser.add_argument("--clients", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=40, help="the duration with and without load")
    arguments = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with ExitStack() as stack:
        options = ["--stages", arguments.stages, "--link", "100mbit,80ms", "--steps", 1000, "--seed", 1]
        cluster = ServingCluster(arguments.output_directory, options, stack)
        stack.callback(cluster.supervisor.wait)
        stack.callback(cluster.supervisor.terminate)
        cluster.wait_until("a saved step", cluster.read_steps)
        start_time = time.time()
        api_keys = [create_api_key(cluster, f"account-{index}") for index in range(ACCOUNT_COUNT)]
        # Opens connections, and builds the n-gram model.
        asyncio.run(cluster.request_answers(10, 2))
        time.sleep(max(0, start_time + arguments.seconds - time.time()))
        print(f"training without load: {compute_step_rate(cluster, start_time):.3f} steps/s")
        asyncio.run(run_clients(cluster, api_keys, arguments))


if __name__ == "__main__":
    main()
