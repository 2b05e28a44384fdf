"""Measures what `serving.verify_answers` costs, or checks the answers with one wrong replica in every stage.

Each latency run starts a cluster of the default model. It reports the first round of requests separately, because that
opens connections, and the time that the nodes' threads ran and waited for a core, which they share on one machine.
"""

import argparse
import asyncio
import itertools
import json
import os
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from completion_client import Answer, create_session, request_answer
from running_cluster import ROOT, RunningCluster, allocate_http_address, create_parser, query_status

PROMPT_TEXT = (ROOT / "LICENSE-MIT").read_text()
PROMPT_LENGTH = 48
# A request would otherwise wait for the ledger entry with the previous round's charges.
SETTLEMENT_SECONDS = 0.5


class ServingCluster(RunningCluster):
    def __init__(self, output_directory: Path, options: list[object], stack: ExitStack) -> None:
        self.address = allocate_http_address()
        super().__init__(output_directory, ["--http", self.address, "--keep-running", *options], stack)

    async def request_answers(self, client_count: int, max_tokens: int) -> list[Answer]:
        """Sends the same `client_count` requests in every call, at once."""
        api_key, url = (self.directory / "api-key").read_text().strip(), f"http://{self.address}"
        prompts = [PROMPT_TEXT[index * PROMPT_LENGTH :][:PROMPT_LENGTH] for index in range(client_count)]
        requests = [{"prompt": prompt, "max_tokens": max_tokens, "seed": 1, "logprobs": 0} for prompt in prompts]
        async with create_session() as session:
            return await asyncio.gather(*(request_answer(session, url, api_key, request) for request in requests))

    def list_threads(self) -> list[Path]:
        return [path for node in self.read_nodes() for path in Path(f"/proc/{node['pid']}/task").iterdir()]

    def read_scheduler_nanoseconds(self) -> list[Counter[Path]]:
        """Returns how long each of the nodes' threads has run, and how long it has waited for a core."""
        rows = {}
        for path in self.list_threads():
            with suppress(OSError):
                rows[path] = (path / "schedstat").read_text().split()
        return [Counter({path: int(row[index]) for path, row in rows.items()}) for index in range(2)]

    def restrict_cores(self, core_count: int) -> None:
        for path in self.list_threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), sorted(os.sched_getaffinity(0))[:core_count])


@contextmanager
def start_cluster(arguments: argparse.Namespace, name: str, verifies: bool) -> Iterator[ServingCluster]:
    config_path = arguments.output_directory / f"{name}.toml"
    config_path.write_text(f"serving.verify_answers = {json.dumps(verifies)}\nrotation.interval = '1h'\n")
    options = ["--config", config_path, "--stages", arguments.stages, "--link", arguments.link]
    with ExitStack() as stack:
        cluster = ServingCluster(arguments.output_directory / name, [*options, "--steps", 0, "--seed", 1], stack)
        cluster.wait_until("a serving cluster", lambda: "Rotating and serving" in cluster.read_output())
        yield cluster


def measure_rounds(cluster: ServingCluster, label: str, client_count: int, round_count: int) -> None:
    """The model is untrained, so hardly any draft is accepted, and each later token takes a traversal."""
    answers, run_seconds, wait_seconds = [], 0.0, 0.0
    for _ in range(round_count):
        time.sleep(SETTLEMENT_SECONDS)
        previous_runs, previous_waits = cluster.read_scheduler_nanoseconds()
        answers += asyncio.run(cluster.request_answers(client_count, 2))
        runs, waits = cluster.read_scheduler_nanoseconds()
        run_seconds += (runs - previous_runs).total() / 1e9 / round_count
        wait_seconds += (waits - previous_waits).total() / 1e9 / round_count
    assert all(answer.finish_reason for answer in answers), [answer.error for answer in answers]
    first_seconds = statistics.median(answer.token_times[0] - answer.start_time for answer in answers)
    later_seconds = statistics.median(
        later - earlier for answer in answers for earlier, later in itertools.pairwise(answer.token_times)
    )
    print(
        f"{label} clients={client_count}: first {first_seconds:.3f} later {later_seconds:.3f} "
        f"run {run_seconds:.1f} wait {wait_seconds:.1f}",
        flush=True,
    )


def measure_latency(arguments: argparse.Namespace) -> None:
    for run_index, verifies in enumerate([False, True] * arguments.repeats):
        with start_cluster(arguments, f"run-{run_index}", verifies) as cluster:
            # Builds the n-gram model.
            asyncio.run(cluster.request_answers(1, 1))
            is_coordinator = query_status(Path(cluster.read_nodes()[0]["data_dir"]))["is_coordinator"]
            print(f"verify_answers={verifies}, the gateway is the coordinator: {is_coordinator}")
            measure_rounds(cluster, "cold", 10, 1)
            measure_rounds(cluster, "warm", 1, arguments.rounds)
            measure_rounds(cluster, "warm", 10, arguments.rounds)
            for core_count in arguments.shared_cores:
                cluster.restrict_cores(core_count)
                measure_rounds(cluster, f"{core_count} cores", 10, arguments.rounds)


def check_wrong_replicas(arguments: argparse.Namespace) -> None:
    """Requires the tokens and log-probabilities that the same cluster gave before the corruption."""
    # Only this check needs PyTorch.
    from weight_corruption import corrupt_weights

    with start_cluster(arguments, "wrong-replicas", verifies=True) as cluster:
        expected_answers = asyncio.run(cluster.request_answers(10, 4))
        assert all(answer.finish_reason for answer in expected_answers)
        nodes, wrong_identities = cluster.read_nodes(), set()
        for stage_index in range(arguments.stages):
            replicas = [node for node in nodes if node["stage_index"] == stage_index]
            node = replicas[stage_index % len(replicas)]
            corrupt_weights(node, cluster.output_directory / f"{stage_index}.safetensors", 5.0)
            wrong_identities.add(node["identity"])
        for _ in range(arguments.rounds):
            answers = asyncio.run(cluster.request_answers(10, 4))
            for answer, expected in zip(answers, expected_answers, strict=True):
                assert answer.tokens == expected.tokens[: len(answer.tokens)]
                assert answer.log_probabilities == expected.log_probabilities[: len(answer.tokens)]
            reported = set(query_status(Path(nodes[0]["data_dir"]))["serving"]["wrong_replicas"])
            assert reported <= wrong_identities
            seconds = [round(answer.token_times[-1] - answer.start_time) for answer in answers if answer.finish_reason]
            errors = [answer.error for answer in answers if answer.error]
            print(
                f"correct answers after {seconds} s; errors {errors}; {len(reported)} wrong replicas known", flush=True
            )
        assert reported, "the corruption changed no result"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--wrong-replicas", action="store_true", help="check the answers instead of measuring latency")
    parser.add_argument("--stages", type=int, default=32)
    parser.add_argument("--link", default="100mbit,80ms")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each setting")
    parser.add_argument("--rounds", type=int, default=4, help="rounds of concurrent requests for each figure")
    parser.add_argument("--shared-cores", type=int, nargs="*", default=[], help="also measure on this few cores")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    (check_wrong_replicas if arguments.wrong_replicas else measure_latency)(arguments)


if __name__ == "__main__":
    main()
