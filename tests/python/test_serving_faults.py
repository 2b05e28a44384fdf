"""Sends skewed, bursty load through rotations and faults, then checks every token and every member's usage."""

import asyncio
import os
import random
import signal
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import numpy
import pytest
import torch
from completion_client import Answer, create_session, request_answer
from llama import DEFAULT_CONFIG, compute_logits, load_stage
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from running_cluster import run_command, try_command
from safetensors import safe_open

STAGE_COUNT = 3
FIRST_STEP = 12
MODEL_CONFIG = DEFAULT_CONFIG | {"width": 32, "head_count": 2}
TOLERANCE = 1e-3
# Each member's share of the requests.
MEMBER_WEIGHTS = {"busy": 10, "limited": 4, "quiet": 1}
TOKEN_QUOTA = 1500
# A charge waits for the ledger entry in flight and then for its own.
SETTLEMENT_SECONDS = 1
Stages = list[dict[str, torch.Tensor]]


@dataclass
class History:
    """What the clients and the fault injector have seen."""

    attempts: dict[str, list[Answer]] = field(default_factory=lambda: {member: [] for member in MEMBER_WEIGHTS})
    # One complete answer for each request that was not refused for its quota.
    completions: dict[str, list[Answer]] = field(default_factory=lambda: {member: [] for member in MEMBER_WEIGHTS})
    stages_by_step: dict[int, Stages] = field(default_factory=dict)
    other_epoch_stages: Stages = field(default_factory=list)
    usage_reports: list[Any] = field(default_factory=list)
    # The URL of each gateway by its identity, and the time of its crash by its URL.
    gateway_urls: dict[str, str] = field(default_factory=dict)
    crash_times: dict[str, float] = field(default_factory=dict)
    # The saved epoch over time.
    epochs: list[tuple[float, int]] = field(default_factory=list)

    def list_attempts(self) -> list[Answer]:
        return [answer for answers in self.attempts.values() for answer in answers]


class FaultInjector:
    """Alternates between faults and single training steps, and exports every step's weights."""

    def __init__(self, cluster: LocalCluster, history: History) -> None:
        self.cluster, self.history = cluster, history
        nodes = cluster.read_nodes()
        self.nodes = [[node for node in nodes if node["stage_index"] == index] for index in range(STAGE_COUNT)]

    def propose_action(self, *arguments: object) -> None:
        run_command("propose", *arguments, "--data-dir", self.cluster.directory)

    def kill_nodes(self, nodes: list[Any]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
            if url := self.history.gateway_urls.get(node["identity"]):
                self.history.crash_times[url] = time.monotonic()

    def restart_nodes(self, nodes: list[Any]) -> None:
        self.cluster.restart_nodes(nodes)
        for node, process in zip(nodes, self.cluster.restarted_processes[-len(nodes) :], strict=True):
            node["pid"] = process.pid

    def wait_for_full_stages(self) -> None:
        def has_full_stages() -> bool:
            return all(stage["available_replica_count"] == 3 for stage in self.fetch_status()["stages"])

        self.cluster.wait_until("three available replicas in every stage", has_full_stages)

    def fetch_status(self) -> Any:
        return self.cluster.run_json_command("status", "--json")

    def export_stages(self, step: int, first_epoch: int = 0) -> tuple[int, Stages]:
        """Returns the epoch and the stages of one version of `step`."""
        paths = [self.cluster.directory.parent / f"stage-{index}.safetensors" for index in range(STAGE_COUNT)]
        versions: set[tuple[int, int]] = set()

        def export_one_version() -> bool:
            versions.clear()
            for nodes, path in zip(self.nodes, paths, strict=True):
                path.unlink(missing_ok=True)
                node_directory = random.choice(nodes)["data_dir"]
                if try_command("export-stage", "--output", path, "--data-dir", node_directory).returncode != 0:
                    return False
                stage_file: Any = safe_open(path, "pt")
                metadata = stage_file.metadata()
                versions.add((int(metadata["step"]), int(metadata["epoch"])))
            return len(versions) == 1 and min(versions)[0] == step and min(versions)[1] >= first_epoch

        self.cluster.wait_until(f"an export of step {step}", export_one_version)
        return versions.pop()[1], [load_stage(path) for path in paths]

    def advance_step(self) -> None:
        self.wait_for_full_stages()
        step = max(self.history.stages_by_step) + 1
        self.propose_action("extend", "--steps", step)
        self.history.stages_by_step[step] = self.export_stages(step)[1]
        self.history.usage_reports.append(self.cluster.run_json_command("usage", "--json"))
        self.wait_for_completions()
        # New requests use an older version until a pin is free, so wait until `step` is served before saving another.
        self.cluster.wait_until(
            f"an answer from step {step}",
            lambda: any(answer.tokens and get_step(answer) == step for answer in self.history.list_attempts()),
        )

    def wait_for_completions(self) -> None:
        completions = self.history.completions["busy"]
        target_count = len(completions) + 10
        self.cluster.wait_until("more complete answers", lambda: len(completions) >= target_count)

    def inject_faults(self) -> None:
        self.wait_for_completions()
        self.advance_step()
        killed_nodes = [self.nodes[1][0], self.nodes[2][1]]
        self.kill_nodes(killed_nodes)
        self.wait_for_completions()
        self.restart_nodes(killed_nodes)
        self.advance_step()

        paused_nodes = [self.nodes[1][1], self.nodes[2][2]]
        try:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(5)
        finally:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGCONT)
        self.advance_step()

        self.kill_nodes(self.nodes[1])
        self.cluster.wait_until(
            "a refusal that names the stage",
            lambda: any(
                answer.status == 503 and "stage 1" in str(answer.error) for answer in self.history.list_attempts()
            ),
        )
        self.restart_nodes(self.nodes[1])
        self.advance_step()

        self.cluster.wait_until("a coordinator", lambda: self.fetch_status()["coordinator"])
        coordinator = self.fetch_status()["coordinator"]
        coordinators = [node for node in self.nodes[0] if node["identity"] == coordinator]
        self.kill_nodes(coordinators)
        self.wait_for_completions()
        self.restart_nodes(coordinators)
        self.advance_step()


async def send_load(injector: FaultInjector, urls: list[str], api_keys: dict[str, str]) -> None:
    """Sends bursts of requests while the faults run. A client retries with the same Idempotency-Key, at any gateway."""
    history, generator = injector.history, random.Random(1)

    async def run_client(session: aiohttp.ClientSession, member: str, request: dict[str, Any], key: str) -> None:
        # One request in five is sent again although it was answered.
        repeat_count, is_recorded = int(generator.random() < 0.2), False
        while repeat_count >= 0:
            answer = await request_answer(session, generator.choice(urls), api_keys[member], request, key)
            history.attempts[member].append(answer)
            if answer.usage:
                history.completions[member] += [] if is_recorded else [answer]
                repeat_count, is_recorded = repeat_count - 1, True
            elif answer.error and answer.error["code"] == "insufficient_quota":
                return
            else:
                await asyncio.sleep(1)

    async with create_session() as session:
        faults = asyncio.create_task(asyncio.to_thread(injector.inject_faults))
        clients: list[asyncio.Task[None]] = []
        while not faults.done():
            burst_size = generator.choice([1, 2, 20]) if sum(not client.done() for client in clients) < 60 else 0
            for member in generator.choices(list(MEMBER_WEIGHTS), list(MEMBER_WEIGHTS.values()), k=burst_size):
                request = {
                    "prompt": [generator.randrange(97, 123) for _ in range(generator.randint(1, 20))],
                    "max_tokens": generator.choice([1, 8, 30, 100]),
                    "temperature": generator.choice([0, 0.7, 2]),
                    "seed": generator.randrange(1 << 31),
                }
                clients.append(asyncio.create_task(run_client(session, member, request, str(len(clients)))))
            await asyncio.sleep(0.4)
            history.epochs.append((time.monotonic(), (await asyncio.to_thread(injector.fetch_status))["epoch"]))
        await faults
        await asyncio.wait_for(asyncio.gather(*clients), TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def history(tmp_path_factory: pytest.TempPathFactory) -> Iterator[History]:
    directory: Path = tmp_path_factory.mktemp("serving")
    with run_cluster(directory, FIRST_STEP, "--link", "100mbit,80ms") as cluster:
        history = History()
        injector = FaultInjector(cluster, history)
        epoch, history.stages_by_step[FIRST_STEP] = injector.export_stages(FIRST_STEP)
        history.other_epoch_stages = injector.export_stages(FIRST_STEP, epoch + 1)[1]

        with socket.create_server(("127.0.0.1", 0)) as listener:
            second_address = f"127.0.0.1:{listener.getsockname()[1]}"
        second_gateway = injector.nodes[0][1]
        second_gateway["command"] += ["--http", second_address]
        injector.kill_nodes([second_gateway])
        api_keys = {}
        for member in MEMBER_WEIGHTS:
            quota = ["--quota", TOKEN_QUOTA] if member == "limited" else []
            injector.propose_action("account", member, "--api-key-file", directory / member, "--deposit", 10**9, *quota)
            api_keys[member] = (directory / member).read_text().strip()
        injector.restart_nodes([second_gateway])
        # The crash can interrupt the check of FIRST_STEP. Until its failover ends, the previous step answers.
        cluster.wait_until(f"served_step={FIRST_STEP}", lambda: injector.fetch_status()["served_step"] == FIRST_STEP)

        history.gateway_urls = {
            injector.nodes[0][0]["identity"]: cluster.url,
            second_gateway["identity"]: f"http://{second_address}",
        }
        asyncio.run(send_load(injector, list(history.gateway_urls.values()), api_keys))

        def is_idle() -> bool:
            history.usage_reports.append(cluster.run_json_command("usage", "--json"))
            is_settled = all(row["reserved_tokens"] == 0 for row in history.usage_reports[-1]["members"])
            return is_settled and all(
                pin["step"] > FIRST_STEP + 4 for pin in injector.fetch_status()["serving"]["pinned_versions"]
            )

        cluster.wait_until("the release of all reservations and old versions", is_idle)
        yield history


def mix_bits(values: Any) -> Any:
    """The SplitMix64 step, on an array of uint64."""
    values = values + numpy.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values = (values ^ (values >> numpy.uint64(shift))) * numpy.uint64(factor)
    return values ^ (values >> numpy.uint64(31))


def compute_error(answer: Answer, stages: Stages) -> float:
    """Returns the largest error of a log-probability, or the largest margin by which another token should have won."""
    prompt, request = answer.request["prompt"], answer.request
    tokens = prompt + answer.tokens[:-1]
    with torch.no_grad():
        logits = compute_logits(tokens, stages, MODEL_CONFIG)
    log_probabilities = logits[len(prompt) - 1 :].log_softmax(1).numpy()
    rows, columns = numpy.indices(log_probabilities.shape, dtype=numpy.uint64)
    seed_bits = mix_bits(numpy.array([request["seed"]], dtype=numpy.uint64))
    bits = mix_bits(seed_bits ^ ((rows + numpy.uint64(len(prompt))) << numpy.uint64(32) | columns))
    gumbel_noise = -numpy.log(-numpy.log1p(-((bits >> numpy.uint64(12)) + 0.5) / 2**52))
    scores = log_probabilities + request["temperature"] * gumbel_noise
    chosen = (numpy.arange(len(answer.tokens)), answer.tokens)
    return float(
        max((scores.max(1) - scores[chosen]).max(), abs(log_probabilities[chosen] - answer.log_probabilities).max())
    )


def get_step(answer: Answer) -> int:
    ((step, _),) = answer.versions
    return step


def test_every_token_matches_its_reported_version(history: History) -> None:
    torch.set_num_threads(1)
    answers = [answer for answer in history.list_attempts() if answer.tokens]
    errors = [compute_error(answer, history.stages_by_step[get_step(answer)]) for answer in answers]
    token_count = sum(len(answer.tokens) for answer in answers)
    print(
        f"{len(history.list_attempts())} attempts, {len(answers)} answers, {token_count} tokens, error {max(errors):.1e}"
    )
    assert max(errors) < TOLERANCE
    assert len({get_step(answer) for answer in answers}) >= 5


def test_comparison_detects_a_stage_of_another_epoch_or_step(history: History) -> None:
    answer = max(
        (answer for answer in history.list_attempts() if answer.tokens and get_step(answer) == FIRST_STEP),
        key=lambda answer: len(answer.tokens),
    )
    stages = history.stages_by_step[FIRST_STEP]
    assert compute_error(answer, history.other_epoch_stages) < TOLERANCE
    assert compute_error(answer, [stages[0], history.other_epoch_stages[1], stages[2]]) > TOLERANCE
    assert compute_error(answer, history.stages_by_step[FIRST_STEP + 1]) > TOLERANCE


def test_only_complete_answers_are_reported_complete(history: History) -> None:
    for answer in history.list_attempts():
        if answer.finish_reason or answer.usage:
            assert (answer.finish_reason, len(answer.tokens)) == ("length", answer.request["max_tokens"])
        else:
            assert answer.error
            assert answer.status in (0, 200, 429, 503), answer.error
            assert answer.has_retry_after or answer.status != 503


def test_answers_outlast_several_epochs(history: History) -> None:
    def count_epochs(answer: Answer) -> int:
        return len(
            {
                epoch
                for sample_time, epoch in history.epochs
                if answer.token_times[0] < sample_time < answer.token_times[-1]
            }
        )

    assert max(map(count_epochs, history.completions["busy"])) >= 3


def compute_usage(attempts: list[Answer]) -> dict[str, int]:
    """The complete attempts of one request pay once."""
    answers = {id(answer.request): answer for answer in attempts}.values()
    return {
        "request_count": len(answers),
        "prompt_tokens": sum(len(answer.request["prompt"]) for answer in answers),
        "completion_tokens": sum(len(answer.tokens) for answer in answers),
    }


def test_usage_equals_client_records_within_quota(history: History) -> None:
    final_rows = {row["member"]: row for row in history.usage_reports[-1]["members"]}

    def is_charge_due(answer: Answer) -> bool:
        """Only an answer that its own gateway completed just before crashing may be free."""
        crash_time = history.crash_times.get(answer.url)
        return not (crash_time and answer.start_time < crash_time < answer.token_times[-1] + SETTLEMENT_SECONDS)

    for member, attempts in history.attempts.items():
        complete = [answer for answer in attempts if answer.finish_reason]
        settled = list(filter(is_charge_due, complete))
        minimum, maximum, row = compute_usage(settled), compute_usage(complete), final_rows[member]
        assert all(minimum[name] <= row[name] <= maximum[name] for name in maximum), (minimum, row, maximum)
        assert row["charged_amount"] == row["prompt_tokens"] + 4 * row["completion_tokens"]
    assert any(answer.status == 429 for answer in history.attempts["limited"])
    for row in (row for report in history.usage_reports for row in report["members"] if row["member"] == "limited"):
        assert row["prompt_tokens"] + row["completion_tokens"] + row["reserved_tokens"] <= TOKEN_QUOTA


def test_every_stage_is_credited_for_all_tokens(history: History) -> None:
    report = history.usage_reports[-1]
    served_tokens = sum(row["prompt_tokens"] + row["completion_tokens"] for row in report["members"])
    assert sum(row["served_tokens"] for row in report["volunteers"]) == 2 * STAGE_COUNT * served_tokens
    assert (
        sum(row["training_tokens"] for row in report["volunteers"]) == STAGE_COUNT * max(history.stages_by_step) * 1024
    )
