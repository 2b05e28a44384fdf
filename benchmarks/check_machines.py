"""Check the records of record_machine.py against the promises of docs/design/guarantees.md.

--output-directory has one subdirectory for each machine. `check-history` on it checks the nodes' own events.
"""

import itertools
import json
import shutil
from bisect import bisect_left
from collections import Counter
from http import HTTPStatus
from pathlib import Path

import numpy as np
from promise_training import TrainingRun
from promise_verdicts import INITIAL_DEPOSIT, PROBE_PROMISE, TOLERANCE, USAGE_NOTICES, Verdicts
from record_machine import DEPOSIT_AMOUNT
from running_cluster import Record, create_parser, read_lines

# The checks add this to a step for each rollback before its epoch, so that steps never decrease.
ROLLBACK_STEP_OFFSET = 10**7
# A record precedes one from another machine only if it ends this much earlier.
MAX_CLOCK_DIFFERENCE_SECONDS = 0.05
ROLLBACK_PROMISE = "a rollback restores its checkpoint's probe"
# The gradient fit takes the weights after a step for the stale ones. Without any fault, its error is 0.03 at this Muon
# rate and exceeds MULTIPLICITY_TOLERANCE at twice this rate (journal/power-losses.md).
MAX_FIT_LEARNING_RATE = 4e-4


def convert_record(record: Record, source: str) -> Record:
    """Return `record` in the format of check_promises.py."""
    output = record.pop("output", {})
    record |= {"source": source, "identity": source}
    if "start_time" in record:
        record["start_time"] -= MAX_CLOCK_DIFFERENCE_SECONDS
    if record["kind"] == "status":
        stages = {member["identity"]: stage["stage_index"] for stage in output["stages"] for member in stage["members"]}
        is_confirmed = 0 < output["ledger_index"] <= output["confirmed_ledger_index"]
        record |= output | {"step": output["saved_step"], "stages": stages, "is_confirmed": is_confirmed}
    elif record["kind"] == "probe":
        record |= {"step": output["step"], "epoch": output["epoch"], "values": output["log_probabilities"]}
    elif record["kind"] == "accounts":
        record |= {"usage": output, "is_final": not any(notice in record["notice"] for notice in USAGE_NOTICES)}
    return record


def find_last_epoch(records: list[Record], step: int, epoch: int) -> int:
    """Return the last epoch of a superseded checkpoint's `step`, which rotates while its rollback is pending."""
    versions = {(record["epoch"], record["step"]) for record in records if record.get("epoch", 0) > epoch}
    unchanged_versions = itertools.takewhile(lambda version: version[1] == step, sorted(versions))
    return max((int(version[0]) for version in unchanged_versions), default=epoch)


def merge_records(output_directory: Path, model: Record) -> None:
    """Write all machines' records to one record.jsonl, with the pinned and superseded checkpoints."""
    paths = output_directory.glob("*/record.jsonl")
    records = [convert_record(record, path.parent.name) for path in paths for record in read_lines(path)]
    checkpoints = {(c["kind"], c["step"], c["epoch"]) for record in records for c in record.get("checkpoints", [])}
    epochs = sorted(find_last_epoch(records, step, epoch) for kind, step, epoch in checkpoints if kind == "superseded")

    def offset_step(step: int, epoch: int) -> int:
        return step + ROLLBACK_STEP_OFFSET * bisect_left(epochs, epoch)

    for directory in output_directory.glob("*/exports"):
        shutil.copytree(directory, output_directory / "exports", dirs_exist_ok=True)
    for record in records:
        if record["kind"] == "export":
            record["is_kept"] = (output_directory / "exports" / record["digest"]).exists()
        for name in ("step", "confirmed_step"):
            if record.get(name) is not None:
                record[name] = offset_step(record[name], record["epoch"])
        if "versions" in record:
            record["versions"] = [(offset_step(step, epoch), epoch) for step, epoch in record["versions"]]
    # The clients start before their account exists.
    account_time = min(record["time"] for record in records if record.get("is_committed"))
    records = [r for r in records if r.get("status") != HTTPStatus.UNAUTHORIZED or r["start_time"] > account_time]
    records.sort(key=lambda record: record["time"])
    steps = {offset_step(step, epoch) for kind, step, epoch in checkpoints if kind != "periodic"}
    records += [{"kind": "config", "model": model}, *({"kind": "checkpoint", "step": step} for step in steps)]
    (output_directory / "record.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))


def select_fit_steps(steps: list[int], config: Record) -> list[int]:
    """Return the `steps` at which the genesis `config` has a Muon rate of at most MAX_FIT_LEARNING_RATE in its warm-up."""
    optimizer = config["optimizer"]
    warmup_step_count = optimizer["warmup_fraction"] * config["training"]["steps"]
    last_step = round(warmup_step_count * MAX_FIT_LEARNING_RATE / optimizer["muon_learning_rate"])
    if skipped_count := sum(step > last_step for step in steps):
        print(
            f"NOT CHECKED: the microbatches of {skipped_count} of {len(steps)} exported steps. After step {last_step}, "
            f"the learning rate exceeds {MAX_FIT_LEARNING_RATE=}, and the gradient fit is invalid. "
            "A run with more training.steps has a longer warm-up."
        )
    return [step for step in steps if step <= last_step]


class MachineVerdicts(Verdicts):
    """The checks that need no cluster-wide status, and whose clients may lose power too."""

    def check_rollbacks(self) -> None:
        """A paused run that has returned to a pinned or superseded checkpoint gives that checkpoint's probe."""
        probes = {probe["step"]: probe for probe in self.records["probe"]}
        for step, status in {
            status["step"]: status for status in self.records["status"] if status["is_paused"]
        }.items():
            earlier_steps = (
                checkpoint["step"] for checkpoint in self.records["checkpoint"] if checkpoint["step"] < step
            )
            for earlier_step in earlier_steps:
                if earlier_step % ROLLBACK_STEP_OFFSET == status["saved_step"]:
                    difference = np.subtract(probes[earlier_step]["values"], probes[step]["values"])
                    self.require_close(ROLLBACK_PROMISE, difference, TOLERANCE, step)

    def check_balances(self) -> None:
        """Each final `usage` has all deposits that were reported before it, and no more than were attempted."""
        for record in self.records["accounts"]:
            for account in record["usage"]["members"] if record["is_final"] else []:
                deposits = (
                    r for r in self.records["deposit"] if r["is_committed"] and r["time"] < record["start_time"]
                )
                attempts = (r for r in self.records["deposit_start"] if r["time"] < record["time"])
                bounds = [DEPOSIT_AMOUNT * len({r["index"] for r in records}) for records in (deposits, attempts)]
                amount = account["balance"] + account["charged_amount"] - INITIAL_DEPOSIT
                self.require_condition("every deposit counts once", bounds[0] <= amount <= bounds[1], (bounds, amount))
        requested_count = sum(record["request"]["max_tokens"] for record in self.records["request"])
        answers = self.records["answer"]
        refusals = [answer for answer in answers if answer["error"] and answer["error"]["code"] != "connection"]
        max_count = requested_count - sum(answer["request"]["max_tokens"] for answer in refusals)
        max_count -= sum(a["request"]["max_tokens"] for a in answers if "ConnectionRefused" in str(a["error"]))
        received_count = sum(len(answer["tokens"]) for answer in answers if answer["finish_reason"])
        charged_count = self.records["accounts"][-1]["usage"]["members"][0]["completion_tokens"]
        print(f"completion tokens: {received_count} received, {charged_count} charged, at most {max_count} written")
        self.require_condition("a refused request is free", charged_count <= max_count, charged_count)

    def print_stalls(self) -> None:
        """Print each interval of more than 5 s without a rotation. P5 follows from these and the times of the faults."""
        first_times: dict[int, float] = {}
        for status in self.records["status"]:
            first_times.setdefault(status["epoch"], status["time"])
        times = [*sorted(first_times.values()), self.records["status"][-1]["time"]]
        for start_time, end_time in itertools.pairwise(times):
            if end_time - start_time > 5:
                print(f"no rotation from {start_time:.1f} for {end_time - start_time:.1f} s")

    def check_machines(self, run_directory: Path, config: Record) -> bool:
        self.check_durability()
        self.check_probes()
        self.check_confinement()
        self.check_answers(self.check_exports())
        export_paths = {step % ROLLBACK_STEP_OFFSET: paths for step, paths in self.export_paths.items()}
        self.export_paths = {step: export_paths[step] for step in select_fit_steps(list(export_paths), config)}
        self.check_gradients(TrainingRun(run_directory, self.model, self.export_paths))
        self.check_accounts()
        self.check_balances()
        self.check_rollbacks()
        for status in self.records["status"]:
            wrong_replicas = (status.get("serving") or {}).get("wrong_replicas")
            self.require_condition("no honest replica is reported as wrong", not wrong_replicas, wrong_replicas)
        for promise in (PROBE_PROMISE, "P4: an answer equals PyTorch on the exported step", ROLLBACK_PROMISE):
            self.require_evidence(promise)
        self.print_stalls()
        print("answers' errors:", Counter(a["error"]["code"] for a in self.records["answer"] if a["error"]))
        return self.print_verdicts()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--run-directory", type=Path, required=True, help="from found-run.sh")
    arguments = parser.parse_args()
    config = json.loads((arguments.run_directory / "genesis.json").read_text())["config"]
    merge_records(arguments.output_directory, config["model"])
    verdicts = MachineVerdicts(arguments.output_directory)
    raise SystemExit(0 if verdicts.check_machines(arguments.run_directory, config) else 1)


if __name__ == "__main__":
    main()
