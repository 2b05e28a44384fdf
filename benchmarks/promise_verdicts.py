"""Checks the record of check_promises.py. It uses none of the product's code and none of its event logs."""

import itertools
import json
from bisect import bisect
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import torch
from llama import DEFAULT_CONFIG, Weights, compute_logits, load_stage
from numpy.typing import NDArray
from promise_billing import count_received_tokens, list_due_answers
from promise_profiles import SHORT_WARM_UP
from promise_training import TrainingRun, estimate_multiplicities, remove_sequence_from_shard
from running_cluster import Record, read_lines

TOLERANCE = 1e-3
LOSS_TOLERANCE = 0.002
CONTROL_LOSS_TOLERANCE = 1e-5
# Three roundings of an f32 loss. Staleness changes the loss by 4e-6 or more.
PLANNED_LOSS_TOLERANCE = 1.5e-6
# A lost or repeated microbatch changes its multiplicity by 1, and its loss from one of three shards by about 0.33.
MULTIPLICITY_TOLERANCE = 0.15
QUOTA_TOKENS = 600
INITIAL_DEPOSIT = 10**9
DEPOSITOR = "single-a"
STATUS_NOTICES = ["has not registered since its start", "this is the last stored state"]
# How `usage` marks an unsynchronized ledger and a stopped run.
USAGE_NOTICES = ["this state may be outdated", "this is the last stored state"]
PROBE_PROMISE = "P1: a probe is at least as new as every earlier report"
CONFIRMED_STATUS_PROMISE = "P1: the cluster's status is at least as new as every confirmed report"
MONOTONIC_STATUS_PROMISE = "P1: the cluster's status goes back only when old disks are restored"
UNCONFIRMED_SAVE_PROMISE = "P1: the next confirmed status includes an unconfirmed save"
REQUIRED_PROMISES = [
    PROBE_PROMISE,
    CONFIRMED_STATUS_PROMISE,
    MONOTONIC_STATUS_PROMISE,
    UNCONFIRMED_SAVE_PROMISE,
    "an unconfirmed save has a notice",
    "P1: replicas export the same bytes",
    "P2: the loss follows the reference",
    "P3: an identity has one stage",
    "P4: an answer equals PyTorch on the exported step",
    "a charge follows the prices",
    "charges, deposits and revenue never go back",
]
Array = NDArray[np.float64]


def evaluate_model(model: Record, stages: list[Weights], tokens: list[int]) -> Array:
    """Return the next-token log-probabilities after each of `tokens`, in f64."""
    with torch.no_grad():
        return compute_logits(tokens, stages, DEFAULT_CONFIG | model).log_softmax(-1).numpy()


def summarize_report(record: Record) -> Record:
    return {name: value for name, value in record.items() if name not in ("values", "stages")}


class Verdicts:
    """The number of comparisons for each promise, the violations, and the largest numerical errors."""

    def __init__(self, output_directory: Path) -> None:
        self.directory = output_directory
        self.records: dict[str, list[Record]] = defaultdict(list)
        for line in (output_directory / "record.jsonl").read_text().splitlines():
            record = json.loads(line)
            self.records[record["kind"]].append(record)
        torch.set_num_threads(1)
        self.model = self.records["config"][0]["model"]
        self.export_paths: dict[int, list[Path]] = {}
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[object]] = defaultdict(list)
        self.max_errors: dict[str, float] = defaultdict(float)

    def require_condition(self, promise: str, is_met: object, evidence: object) -> None:
        self.counts[promise] += 1
        if not is_met:
            self.violations[promise].append(evidence)

    def require_close(self, promise: str, difference: Array, tolerance: float, evidence: object) -> None:
        error = float(np.abs(difference).max())
        self.max_errors[promise] = max(self.max_errors[promise], error)
        self.require_condition(promise, error <= tolerance, (error, evidence))

    def require_evidence(self, promise: str) -> None:
        self.require_condition("the record has evidence for a promise", self.counts[promise], promise)

    def require_lower_bounds(self, promise: str, bounds: list[Record], records: list[Record]) -> None:
        """Each of `records` must reach the step and the epoch of all `bounds` that ended before it started."""
        pending = sorted(bounds, key=lambda bound: -bound["time"])
        step, epoch = 0, 0
        for record in sorted(records, key=lambda record: record["start_time"]):
            while pending and pending[-1]["time"] < record["start_time"]:
                bound = pending.pop()
                step, epoch = max(step, bound["step"]), max(epoch, bound["epoch"])
            if step or epoch:
                is_met = record["step"] >= step and record["epoch"] >= epoch
                self.require_condition(promise, is_met, (step, epoch, summarize_report(record)))

    def list_cluster_statuses(self) -> list[Record]:
        return [record for record in self.records["status"] if record["source"] == "cluster"]

    def list_confirmed_versions(self) -> list[Record]:
        """A status with an unconfirmed ledger confirms only `confirmed_step`, and no epoch."""
        versions = list(self.records["probe"])
        for status in self.records["status"]:
            epoch = status["epoch"] if status["is_confirmed"] else 0
            versions.append({"time": status["time"], "step": status["confirmed_step"] or 0, "epoch": epoch})
        for answer in self.records["answer"]:
            versions += [{"time": answer["time"], "step": step, "epoch": epoch} for step, epoch in answer["versions"]]
        return versions

    def check_cluster_status(self) -> None:
        """Only old disks in a stopped cluster may lower its status, and never below a confirmed version."""
        statuses = self.list_cluster_statuses()
        self.require_lower_bounds(CONFIRMED_STATUS_PROMISE, self.list_confirmed_versions(), statuses)
        restore_times = [record["time"] for record in self.records["old_disks"]]
        for _, group in itertools.groupby(statuses, lambda status: bisect(restore_times, status["time"])):
            interval_statuses = list(group)
            self.require_lower_bounds(MONOTONIC_STATUS_PROMISE, interval_statuses, interval_statuses)

    def check_unconfirmed_saves(self) -> None:
        """An unconfirmed save has a notice, and the next confirmed status includes it unless the ledger forked."""
        confirmed_statuses = [status for status in self.list_cluster_statuses() if status["is_confirmed"]]
        for status in self.records["status"]:
            evidence = summarize_report(status)
            if not status["is_running"]:
                self.require_condition("a stopped node confirms no save", status["confirmed_step"] is None, evidence)
            if (status["confirmed_step"] or 0) < status["step"]:
                has_notice = any(text in str(status["warnings"] + status["wait_reasons"]) for text in STATUS_NOTICES)
                self.require_condition("an unconfirmed save has a notice", has_notice, evidence)
            if not status["is_confirmed"]:
                later = next((other for other in confirmed_statuses if other["start_time"] > status["time"]), None)
                is_met = later is not None and (
                    (later["step"] >= status["step"] and later["epoch"] >= status["epoch"])
                    or any(status["start_time"] < fork["time"] < later["time"] for fork in self.records["fork"])
                )
                self.require_condition(UNCONFIRMED_SAVE_PROMISE, is_met, evidence)

    def check_durability(self) -> None:
        """Whatever a client has seen as saved, confirmed or not, bounds every probe that starts later."""
        observations = [record for kind in ("status", "probe", "export") for record in self.records[kind]]
        self.require_lower_bounds(PROBE_PROMISE, observations, self.records["probe"])
        positions = {(record["step"], record["epoch"]) for record in observations}
        positions |= {tuple(version) for answer in self.records["answer"] for version in answer["versions"]}
        for pair in itertools.pairwise(sorted(positions)):
            self.require_condition("P1: all reported versions form one history", pair[0][1] <= pair[1][1], pair)

    def check_probes(self) -> None:
        by_version: dict[tuple[int, int], Record] = {}
        by_step: dict[int, Record] = {}
        for probe in self.records["probe"]:
            version = probe["step"], probe["epoch"]
            if (first := by_version.setdefault(version, probe)) is not probe:
                is_met = first["values"] == probe["values"]
                self.require_condition("P1: probes of one version are bit-identical", is_met, version)
            if (first := by_step.setdefault(probe["step"], probe))["epoch"] != probe["epoch"]:
                difference = np.subtract(first["values"], probe["values"])
                self.require_close("P1: probes of one step agree across epochs", difference, TOLERANCE, version)

    def check_losses(self) -> None:
        """A tensor of another epoch, or a lost or repeated microbatch, takes the run off the reference's curve."""
        reference_tolerance = self.records["config"][0]["loss_tolerance"] or LOSS_TOLERANCE
        for kind, tolerance in [("reference", reference_tolerance), ("control", CONTROL_LOSS_TOLERANCE)]:
            expected = {record["step"]: record["loss"] for record in self.records[kind]}
            for step in read_lines(self.directory / "cluster/steps.jsonl"):
                if expected.get(step["step"]) is not None and step["loss"] is not None:
                    difference = np.array(step["loss"] - expected[step["step"]])
                    self.require_close(f"P2: the loss follows the {kind}", difference, tolerance, step)

    def check_confinement(self) -> None:
        assignments = [pair for status in self.records["status"] for pair in status["stages"].items()]
        assignments += [(export["identity"], export["stage_index"]) for export in self.records["export"]]
        stage_indices: dict[str, int] = {}
        for identity, stage_index in assignments:
            is_met = stage_indices.setdefault(identity, stage_index) == stage_index
            self.require_condition("P3: an identity has one stage", is_met, identity)

    def check_exports(self) -> dict[int, list[Weights]]:
        """Return a whole model, from one epoch, for each step that has one."""
        versions: dict[tuple[int, int], dict[int, Record]] = defaultdict(dict)
        for export in self.records["export"]:
            first = versions[export["step"], export["epoch"]].setdefault(export["stage_index"], export)
            if first["identity"] != export["identity"]:
                is_met = first["digest"] == export["digest"]
                self.require_condition("P1: replicas export the same bytes", is_met, (first, export))
        models: dict[int, list[Weights]] = {}
        tokens = list(b"The stages of two epochs")
        for (step, epoch), exports in versions.items():
            if sum(export.get("is_kept", True) for export in exports.values()) < self.model["stage_count"]:
                continue
            paths = [self.directory / "exports" / exports[index]["digest"] for index in sorted(exports)]
            self.export_paths.setdefault(step, paths)
            stages = [load_stage(path) for path in paths]
            if (first_stages := models.setdefault(step, stages)) is not stages:
                expected = evaluate_model(self.model, first_stages, tokens)
                difference = evaluate_model(self.model, stages, tokens) - expected
                self.require_close("rotation keeps the exported function", difference, TOLERANCE, (step, epoch))
                for index in range(1, len(stages)):
                    error = np.abs(
                        evaluate_model(self.model, first_stages[:index] + stages[index:], tokens) - expected
                    ).max()
                    self.require_condition("stages of two epochs do not fit", error > 0.1, (step, epoch, index))
        return models

    def check_gradients(self, run: TrainingRun) -> None:
        promise = "P2: a stage applies each microbatch once"
        steps, losses = list(filter(run.has_gradients, self.export_paths)), {}
        if run.training["steps"] < SHORT_WARM_UP["steps"]:
            losses = {step["step"]: step["loss"] for step in read_lines(self.directory / "cluster/steps.jsonl")}
            steps = [step for step in steps if losses.get(step) is not None and run.has_source_steps(step)]
        for step in steps:
            for stage_index, gradients in enumerate(run.list_gradients(step, losses.get(step))):
                multiplicities = estimate_multiplicities(*gradients).numpy()
                evidence = step, stage_index, multiplicities.round(2)
                self.require_close(promise, multiplicities - 1, MULTIPLICITY_TOLERANCE, evidence)
                planted = estimate_multiplicities(gradients[0], remove_sequence_from_shard(*gradients, step)).numpy()
                is_detected = bool(np.abs(planted - 1).max() > MULTIPLICITY_TOLERANCE)
                self.require_condition("a planted partial loss is detected", is_detected, (step, planted.round(2)))
        if run.training["overlap_steps"] or not run.has_momentum:
            self.require_evidence(promise)

    def check_staleness(self, run: TrainingRun) -> None:
        """An uncompressed overlapped step has the loss of its stale versions, none of which precedes a restart."""
        if not run.training["overlap_steps"] or run.codec["activation_bits"] < 32:
            return
        for step in read_lines(self.directory / "cluster/steps.jsonl"):
            if run.has_source_steps(step["step"]) and step["loss"] is not None:
                errors = np.abs(np.subtract(run.compute_planned_losses(step["step"]), step["loss"]))
                promise = "P2: a step has the loss of " + ("a restarted" if errors.argmin() else "a full") + " pipeline"
                self.require_close(promise, errors.min(), PLANNED_LOSS_TOLERANCE, (errors, step))
        counts = [self.counts[f"P2: a step has the loss of a {kind} pipeline"] for kind in ("full", "restarted")]
        self.require_condition("most steps are overlapped", counts[0] > counts[1], counts)

    def check_answers(self, models: dict[int, list[Weights]]) -> None:
        first_answers: dict[str, Record] = {}
        for answer in self.records["answer"]:
            request, tokens = answer["request"], answer["tokens"]
            if answer["finish_reason"]:
                usage = answer["usage"] or {"completion_tokens": len(tokens)}
                is_met = len(tokens) == request["max_tokens"] == usage["completion_tokens"]
                self.require_condition("a finished answer is whole", is_met, answer)
            elif answer["status"] == 200:
                self.require_condition("an unfinished stream ends in an error", answer["error"], answer)
            elif answer["status"]:
                is_met = (answer["status"], answer["error"]["code"]) == (429, "insufficient_quota")
                is_met = is_met and answer["member"].startswith("quota")
                is_exhausted_key = answer["status"] == 409 and "answers from 8 steps" in answer["error"]["message"]
                is_met |= is_exhausted_key and answer["member"] == "quota-reuse"
                is_met |= answer["status"] in (429, 503) and answer["has_retry_after"]
                self.require_condition("a refusal is a documented one", is_met, answer)
            if not tokens:
                continue
            self.require_condition("P4: an answer names one version", len(answer["versions"]) == 1, answer)
            key = json.dumps([answer["versions"], request["prompt"], request["temperature"], request["seed"]])
            if (first := first_answers.setdefault(key, answer)) is not answer:
                pairs = [zip(r["tokens"], r["log_probabilities"], strict=True) for r in (first, answer)]
                is_met = all(left == right for left, right in zip(*pairs, strict=False))
                self.require_condition("P4: one request and version give the same bits", is_met, (first, answer))
            if stages := models.get(answer["versions"][0][0]):
                prompt = list(request["prompt"].encode())
                rows = evaluate_model(self.model, stages, prompt + tokens[:-1])[len(prompt) - 1 :]
                expected = rows[np.arange(len(tokens)), tokens]
                difference = expected - answer["log_probabilities"]
                self.require_close("P4: an answer equals PyTorch on the exported step", difference, TOLERANCE, answer)
                if request["temperature"] == 0:
                    self.require_close("P4: a greedy token is the best", rows.max(-1) - expected, TOLERANCE, answer)

    def check_accounts(self) -> None:
        """Every total that `usage` has shown as final bounds all later reports. One client makes them in order."""
        highest_totals: dict[tuple[str, str], int] = {}
        for record in self.records["accounts"]:
            members, volunteers = record["usage"]["members"], record["usage"]["volunteers"]
            totals = {("charges", row["member"]): row["charged_amount"] for row in members}
            totals |= {("deposits", row["member"]): row["balance"] + row["charged_amount"] for row in members}
            totals |= {("revenue", row["identity"]): row["revenue"] for row in volunteers}
            decreases = {key: (n, totals.get(key)) for key, n in highest_totals.items() if totals.get(key, 0) < n}
            if highest_totals:
                evidence = record["time"], decreases
                self.require_condition("charges, deposits and revenue never go back", not decreases, evidence)
            highest_totals |= {
                key: total for key, total in totals.items() if record["is_final"] and key not in decreases
            }
            revenue = sum(row["revenue"] for row in volunteers) + record["usage"]["unallocated_revenue"]
            is_met = revenue == sum(row["charged_amount"] for row in members)
            self.require_condition("the volunteers' revenue equals the charges", is_met, record)
        counts = Counter(record["is_final"] for record in self.records["accounts"])
        self.require_condition("most usage reports are final", counts[True] > counts[False], counts)

    def check_privacy(self) -> None:
        for record in self.records["open_usage"]:
            identities = {row["identity"] for row in record["usage"]["volunteers"]}
            is_met = not record["usage"].get("members") and identities <= {record["identity"]}
            self.require_condition("an open member sees only its own credit", is_met, record)
            for path in filter(Path.is_file, (self.directory / record["node"]).rglob("*")):
                is_met = DEPOSITOR.encode() not in path.read_bytes()
                self.require_condition("an open member stores no account name", is_met, path)

    def check_terminations(self) -> None:
        """A replica may exit with 0 only while a quorum, which is at least two others, holds the saved version."""
        for record in self.records["termination"]:
            is_met = record["exit_codes"].count(1) >= 2 and set(record["exit_codes"]) <= {0, 1}
            self.require_condition("the last two holders exit with 1 on SIGTERM", is_met, record)

    def check_usage(self) -> None:
        """A request pays once if a whole answer reached the client, unless its gateway was lost."""
        due_answers = list_due_answers(self.records["answer"], self.records["gateway_outage"])
        written_answers = [a for a in self.records["answer"] if len(a["tokens"]) == a["request"]["max_tokens"]]
        print(f"whole answers: {len(written_answers)}, of which {len(due_answers)} must be charged")
        for usage in self.records["usage"]:
            for account in usage["members"]:
                bounds = [
                    count_received_tokens(answers, account["member"]) for answers in (due_answers, written_answers)
                ]
                token_count = account["prompt_tokens"] + account["completion_tokens"]
                kind = "equals the clients' record" if bounds[0] == bounds[1] else "is within the clients' bounds"
                self.require_condition(f"usage {kind}", bounds[0] <= token_count <= bounds[1], (bounds, account))
                amount = account["prompt_tokens"] + 4 * account["completion_tokens"]
                self.require_condition("a charge follows the prices", account["charged_amount"] == amount, account)
                self.require_condition("no reservation remains", account["reserved_tokens"] == 0, account)
                deposits = self.records["deposit"] if account["member"] == DEPOSITOR else []
                expected = INITIAL_DEPOSIT + sum(deposit["amount"] for deposit in deposits if deposit["is_committed"])
                is_met = account["balance"] + account["charged_amount"] == expected
                self.require_condition("every deposit counts once", is_met, (expected, account))
                if account["member"].startswith("quota"):
                    self.require_condition("a quota is never exceeded", token_count <= QUOTA_TOKENS, account)

    def check_completeness(self) -> None:
        """A run that ended early, or whose clients saw nothing, proves nothing."""
        self.require_condition("the run reached its end", self.records["end"], "no record of kind end")
        for promise in REQUIRED_PROMISES:
            self.require_evidence(promise)
        for path in [*self.directory.glob("*.txt"), *self.directory.glob("cluster/*/stderr.txt")]:
            self.require_condition("no process panics", b"panicked" not in path.read_bytes(), path)

    def check_record(self) -> bool:
        """Print every promise with its evidence, and return whether all were kept."""
        self.check_durability()
        self.check_cluster_status()
        self.check_unconfirmed_saves()
        self.check_probes()
        self.check_losses()
        self.check_confinement()
        self.check_answers(self.check_exports())
        run = TrainingRun(self.directory / "cluster", self.model, self.export_paths)
        self.check_gradients(run)
        self.check_staleness(run)
        self.check_usage()
        self.check_accounts()
        self.check_privacy()
        self.check_terminations()
        self.check_completeness()
        for record in self.records["expectation"]:
            self.require_condition(record["expectation"], record["is_met"], record)
            self.max_errors[record["expectation"]] = max(self.max_errors[record["expectation"]], record["seconds"])
        return self.print_verdicts()

    def print_verdicts(self) -> bool:
        print("records:", {kind: len(records) for kind, records in self.records.items()})
        print("faults:", dict(Counter(record["name"] for record in self.records["fault"])))
        outcomes = (answer["finish_reason"] or answer["status"] for answer in self.records["answer"])
        print("answers by finish_reason or HTTP status:", dict(Counter(outcomes)))
        print("last version:", max((record["step"], record["epoch"]) for record in self.records["status"]))
        for promise, count in sorted(self.counts.items()):
            maximum = f", maximum {self.max_errors[promise]:.2g}" if promise in self.max_errors else ""
            violations = self.violations.get(promise, [])
            print(f"{'VIOLATED' if violations else 'ok':8} {promise}: {len(violations)} of {count}{maximum}")
            for evidence in violations[:3]:
                print(f"         {str(evidence)[:700]}")
        return not self.violations
