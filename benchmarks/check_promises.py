"""Check the promises of docs/design/guarantees.md from outside.

Clients query, probe, export, generate and deposit while random faults hit a training cluster. Everything that they send
and receive goes to record.jsonl, which promise_verdicts.py then checks. An existing --output-directory is only checked.
"""

import asyncio
import hashlib
import itertools
import json
import random
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from dataclasses import asdict
from functools import partial
from pathlib import Path

from completion_client import Answer, create_session, request_answer, request_whole_answer
from promise_faults import FaultInjector, Recorder
from promise_outages import OutageInjector
from promise_profiles import PROFILES, Profile
from promise_verdicts import DEPOSITOR, INITIAL_DEPOSIT, QUOTA_TOKENS, USAGE_NOTICES, Verdicts
from running_cluster import BINARY, Record, RunningCluster, create_parser, query_status, run_command, try_command
from safetensors import safe_open

PROMPTS = ["The ", "One morning, ", "She said that", "a"]
# A member whose name starts with "retry" repeats each request with one Idempotency-Key until it finishes.
# "quota-reuse" sends one request with one key for ever, also after its quota is spent.
MEMBERS = {"retry-a": 2, "retry-b": 2, "single-a": 1, "single-b": 1, "single-c": 1, "quota": 3, "quota-reuse": 1}
TIMEOUT_MEMBER = "timeout"
PROBE_TIMEOUT_SECONDS = 30


def create_request() -> Record:
    request: Record = {"prompt": random.choice(PROMPTS), "max_tokens": random.choice([3, 12, 40])}
    return request | {"temperature": random.choice([0, 1]), "seed": 7}


class Clients:
    """The clients. Each method makes one observation, and `repeat_call` runs it in a thread."""

    def __init__(self, injector: FaultInjector) -> None:
        self.injector, self.recorder = injector, injector.recorder
        self.cluster_directory, self.output_directory = injector.cluster.directory, injector.cluster.output_directory
        self.is_stopping = threading.Event()
        self.is_abandoned = False

    def repeat_call(self, function: Callable[[], object]) -> None:
        while not self.is_stopping.wait(0.15):
            function()

    def select_directory(self, is_cluster: bool) -> Path:
        return self.cluster_directory if is_cluster else random.choice(self.injector.nodes).directory

    def record_status(self, is_cluster: bool) -> bool:
        """Return whether the node has confirmed the reported ledger, including its epoch."""
        directory, start_time = self.select_directory(is_cluster), time.time()
        with self.injector.status_lock if is_cluster else nullcontext():
            if not (status := query_status(directory)):
                return False
            stages = {m["identity"]: stage["stage_index"] for stage in status["stages"] for m in stage["members"]}
            fields = {name: status[name] for name in ("epoch", "is_running", "is_registered", "is_coordinator")}
            fields |= {"step": status["saved_step"], "stages": stages, "wait_reasons": status["wait_reasons"]}
            fields |= {name: status[name] for name in ("confirmed_step", "warnings")}
            fields["is_confirmed"] = 0 < status["ledger_index"] <= status["confirmed_ledger_index"]
            self.recorder.add_record("status", source=directory.name, start_time=start_time, **fields)
            return bool(fields["is_confirmed"])

    def record_probe(self, is_cluster: bool) -> None:
        directory, start_time = self.select_directory(is_cluster), time.time()
        try:
            result = run_command("probe", "--json", "--data-dir", directory, timeout_seconds=PROBE_TIMEOUT_SECONDS)
        except subprocess.SubprocessError as error:
            self.recorder.add_record("probe_failure", source=directory.name, error=str(getattr(error, "stderr", "")))
            return
        probe = json.loads(result.stdout)
        probe["values"] = probe.pop("log_probabilities")
        self.recorder.add_record("probe", source=directory.name, start_time=start_time, **probe)

    def record_export(self, stage_index: int) -> None:
        node = random.choice(self.injector.list_stage_nodes(stage_index))
        # Exporting a stopped node locks its directory, which would make a concurrent start fail.
        if not node.is_running() or not query_status(node.directory).get("is_running"):
            return
        path = self.output_directory / "exports" / f"thread-{threading.get_ident()}"
        if try_command("export-stage", "--data-dir", node.directory, "--output", path).returncode == 0:
            with safe_open(path, "numpy") as stage:
                fields = {name: int(stage.metadata()[name]) for name in ("step", "epoch", "stage_index")}
            digest = hashlib.sha256(path.read_bytes()).hexdigest()
            path.replace(path.with_name(digest))
            self.recorder.add_record("export", identity=node.identity, digest=digest, **fields)

    def run_cluster_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return try_command(*arguments, "--data-dir", self.cluster_directory)

    def record_accounts(self) -> None:
        start_time = time.time()
        with self.injector.usage_lock:
            result = self.run_cluster_command("usage", "--json")
        if result.returncode == 0:
            usage, is_final = json.loads(result.stdout), not any(notice in result.stderr for notice in USAGE_NOTICES)
            self.recorder.add_record("accounts", start_time=start_time, usage=usage, is_final=is_final)

    def record_deposit(self) -> None:
        """Make a deposit that equals the previous one, and repeat the command until it reports a commit."""
        amount = 1000
        while not self.is_abandoned:
            result = self.run_cluster_command("propose", "account", DEPOSITOR, "--deposit", amount)
            is_committed = result.returncode == 0 or "already executed" in result.stderr
            self.recorder.add_record("deposit", amount=amount, is_committed=is_committed, error=result.stderr)
            time.sleep(0.5)
            if is_committed:
                return

    def read_api_key(self, member: str) -> str:
        return (self.output_directory / f"{member}.key").read_text().strip()

    def select_gateway(self) -> str:
        return f"http://{random.choice([node.http_address for node in self.injector.nodes if node.http_address])}"

    def record_answer(self, answer: Answer, **fields: object) -> None:
        fields |= asdict(answer) | {"versions": sorted(answer.versions), "token_times": None}
        self.recorder.add_record("answer", end_time=time.monotonic(), **fields)

    def record_timeouts(self) -> None:
        """Make up to three attempts with a short timeout and no idempotency key, as the `openai` client does."""
        request, timeout_seconds = create_request(), random.choice([0.1, 0.5, 3])
        for _ in range(3):
            url = self.select_gateway()
            answer = request_whole_answer(url, self.read_api_key(TIMEOUT_MEMBER), request, timeout_seconds)
            request_id = f"{TIMEOUT_MEMBER}-{answer.start_time}"
            self.record_answer(answer, member=TIMEOUT_MEMBER, request_id=request_id, has_idempotency_key=False)
            if not answer.has_timed_out:
                return

    async def record_answers(self, member: str, client_index: int) -> None:
        api_key = self.read_api_key(member)
        is_retrying, is_reusing = member.startswith("retry"), member.endswith("reuse")
        reused_request = create_request() | {"max_tokens": 40}
        for request_index in itertools.count():
            if self.is_stopping.is_set():
                return
            request_id = f"{member}-{client_index}-{0 if is_reusing else request_index}"
            request = reused_request if is_reusing else create_request()
            key = request_id if is_retrying or is_reusing else None
            while not self.is_abandoned:
                url = self.select_gateway()
                async with create_session() as session:
                    answer = await request_answer(session, url, api_key, request, key)
                self.record_answer(answer, member=member, request_id=request_id, has_idempotency_key=bool(key))
                await asyncio.sleep(0.05 if answer.finish_reason and not is_reusing else 0.5)
                if answer.finish_reason or not is_retrying:
                    break

    def run_completions(self, member: str, client_index: int) -> None:
        asyncio.run(self.record_answers(member, client_index))

    def list_tasks(self, exporter_count: int) -> list[Callable[[], None]]:
        observers: list[Callable[[], object]] = [partial(self.record_status, flag) for flag in (True, False)]
        observers += [partial(self.record_probe, flag) for flag in (True, False, False)]
        observers += [partial(self.record_export, index) for index in range(self.injector.stage_count)] * exporter_count
        observers += [self.record_accounts, self.record_deposit, self.record_timeouts]
        tasks: list[Callable[[], None]] = [partial(self.repeat_call, observer) for observer in observers]
        return tasks + [partial(self.run_completions, m, i) for m, count in MEMBERS.items() for i in range(count)]


def record_reference(recorder: Recorder, options: list[object], step_count: int) -> None:
    """Record the first `step_count` losses of `shapeshift reference`."""
    with subprocess.Popen([BINARY, "reference", *map(str, options)], stdout=subprocess.PIPE, text=True) as process:
        lines = (line.split() for line in process.stdout or [] if line.startswith("saved step"))
        for step, words in enumerate(itertools.islice(lines, step_count), 1):
            recorder.add_record("reference", step=step, loss=float(words[words.index("loss") + 1]))
        process.kill()


def record_control(recorder: Recorder, output_directory: Path, options: list[object], step_count: int) -> None:
    """Record the first `step_count` losses of a cluster without faults, rotation or emulated links."""
    with ExitStack() as stack:
        cluster = RunningCluster(output_directory, [*options, "--replicas", 2, "--rotation-interval", "1h"], stack)
        cluster.wait_until(
            "the last step", lambda: any(step["step"] >= step_count for step in cluster.read_steps()[-1:])
        )
    for step in cluster.read_steps():
        recorder.add_record("control", step=step["step"], loss=step["loss"])


def record_usage(injector: FaultInjector) -> None:
    """Record the accounts once the reservations of lost gateways have been released."""

    def read_usage() -> Record:
        return dict(json.loads(run_command("usage", "--json", "--data-dir", injector.cluster.directory).stdout))

    injector.expect_condition(
        "reservations are released", lambda: not any(member["reserved_tokens"] for member in read_usage()["members"])
    )
    injector.recorder.add_record("usage", members=read_usage()["members"])
    for node in injector.nodes:
        for outage in node.outages:
            injector.recorder.add_record("gateway_outage", **outage)


def record_run(
    output_directory: Path,
    profile: Profile,
    seed: int,
    duration_seconds: float,
    eviction_timeout: str,
    fault_names: list[str],
) -> None:
    config_path, scenario_path = (Path(f"{output_directory}{suffix}") for suffix in (".toml", "-scenario.toml"))
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    profile.write_config(config_path, eviction_timeout)
    scenario_path.write_text(profile.scenario)
    training_options: list[object] = ["--config", config_path, "--seed", seed]
    options = [*training_options, "--replicas", 3 + seed % 3, "--scenario", scenario_path, "--keep-running"]
    with ExitStack() as stack:
        cluster, recorder = RunningCluster(output_directory, options, stack), Recorder(output_directory)
        model = tomllib.loads(config_path.read_text())["model"]
        recorder.add_record("config", model=model, loss_tolerance=profile.inexact_loss_tolerance)
        cluster.wait_until("a saved step", lambda: (cluster.directory / "nodes.json").exists() and cluster.read_steps())
        (output_directory / "exports").mkdir()
        for member in [*MEMBERS, TIMEOUT_MEMBER]:
            limits = ["--deposit", INITIAL_DEPOSIT] + (["--quota", QUOTA_TOKENS] if member.startswith("quota") else [])
            key_options = ["--api-key-file", output_directory / f"{member}.key"]
            run_command("propose", "account", member, *key_options, *limits, "--data-dir", cluster.directory)
        injector = OutageInjector(cluster, options, recorder, seed)
        injector.restart_gateways()
        clients = Clients(injector)
        tasks = clients.list_tasks(profile.exporter_count)
        with ThreadPoolExecutor(len(tasks)) as executor:
            futures = [executor.submit(task) for task in tasks]
            try:
                injector.inject_faults(duration_seconds, fault_names)
            except BaseException:
                clients.is_abandoned = True
                stack.close()
                raise
            finally:
                clients.is_stopping.set()
        for future in futures:
            future.result()
        injector.expect_condition("the last status is confirmed", partial(clients.record_status, is_cluster=True))
        record_usage(injector)
    step_count = cluster.read_steps()[-1]["step"]
    record_reference(recorder, [*training_options, "--data-dir", output_directory / "reference"], step_count)
    if profile.inexact_loss_tolerance is None:
        record_control(recorder, output_directory / "control", training_options, step_count)
    recorder.add_record("end")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="uniform", help="see promise_profiles.py")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults, and 3 + seed %% 3 replicas a stage")
    parser.add_argument("--seconds", type=float, default=240, help="no cycle of faults begins after this time")
    parser.add_argument("--fault", action="append", default=[], help="inject only these methods of OutageInjector")
    parser.add_argument("--eviction-timeout", default="60s")
    arguments = parser.parse_args()
    if not arguments.output_directory.exists():
        try:
            record_run(
                arguments.output_directory,
                PROFILES[arguments.profile],
                arguments.seed,
                arguments.seconds,
                arguments.eviction_timeout,
                arguments.fault,
            )
        except TimeoutError as error:
            print(f"the run ended early: {error}")
    raise SystemExit(0 if Verdicts(arguments.output_directory).check_record() else 1)


if __name__ == "__main__":
    main()
