"""Record what the clients on one of several machines send and receive, for check_machines.py.

It needs only the standard library, runs until it is killed, and continues its record after a restart.
"""

import hashlib
import http.client
import json
import random
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from promise_faults import Recorder
from running_cluster import Record, create_parser, read_lines, try_command

ACCOUNT = "single-a"
DEPOSIT_AMOUNT = 1000
# Exports are kept in the first seconds of each period, and while the step does not advance. All are hashed.
EXPORT_PERIOD_SECONDS, EXPORT_WINDOW_SECONDS = 45, 0.7
MAX_KEPT_EPOCH_COUNT = 2


class MachineClients:
    """Each `record_` method makes one observation."""

    def __init__(self, output_directory: Path, run_directory: Path, data_directory: Path, gateways: list[str]) -> None:
        self.output_directory, self.run_directory = output_directory, run_directory
        self.data_directory, self.gateways = data_directory, gateways
        self.recorder = Recorder(output_directory)
        self.key_options = [f"--key={run_directory}/keys/founder-{index}" for index in range(2)]
        records = read_lines(output_directory / "record.jsonl")
        self.deposit_count = sum(record["kind"] == "deposit" and record["is_committed"] for record in records)
        self.exported_epochs: dict[int, set[int]] = {}

    def run_node_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return try_command(*arguments, "--data-dir", self.data_directory)

    def record_output(self, kind: str, *arguments: object) -> None:
        start_time, result = time.time(), self.run_node_command(*arguments, "--json")
        if result.returncode == 0:
            self.recorder.add_record(
                kind, start_time=start_time, output=json.loads(result.stdout), notice=result.stderr
            )
        else:
            self.recorder.add_record(f"{kind}_failure", start_time=start_time, error=result.stderr)

    def record_export(self) -> None:
        # Exporting a stopped node locks its directory, which would make a concurrent start fail.
        if '"is_running":true' not in self.run_node_command("status", "--json").stdout.replace(" ", ""):
            return
        path = self.output_directory / "export"
        if self.run_node_command("export-stage", "--output", path).returncode != 0:
            return
        content = path.read_bytes()
        metadata = json.loads(content[8 : 8 + struct.unpack_from("<Q", content)[0]])["__metadata__"]
        fields = {name: int(metadata[name]) for name in ("step", "epoch", "stage_index")}
        digest, epochs = hashlib.sha256(content).hexdigest(), self.exported_epochs.setdefault(fields["step"], set())
        epochs.add(fields["epoch"])
        if time.time() % EXPORT_PERIOD_SECONDS < EXPORT_WINDOW_SECONDS or 2 < len(epochs) <= 2 + MAX_KEPT_EPOCH_COUNT:
            path.replace(self.output_directory / "exports" / digest)
        self.recorder.add_record("export", digest=digest, **fields)

    def record_deposit(self) -> None:
        """Repeat the deposit with one ID until the command reports a commit."""
        self.recorder.add_record("deposit_start", index=self.deposit_count)
        options = ["--deposit", DEPOSIT_AMOUNT, "--id", f"deposit-{self.deposit_count}", *self.key_options]
        result = self.run_node_command("propose", "account", ACCOUNT, *options)
        is_committed = result.returncode == 0 or "already executed" in result.stderr
        self.recorder.add_record("deposit", index=self.deposit_count, is_committed=is_committed, error=result.stderr)
        self.deposit_count += is_committed

    def record_answer(self) -> None:
        request: Record = {"prompt": random.choice(["The ", "a"]), "max_tokens": random.choice([3, 12]), "seed": 7}
        request |= {"temperature": random.choice([0, 1]), "logprobs": 0}
        request |= {"stream": True, "stream_options": {"include_usage": True}}
        answer: Record = {"request": request, "member": ACCOUNT, "url": random.choice(self.gateways), "status": 0}
        answer |= {"start_time": time.time(), "finish_reason": None, "usage": None, "error": None}
        self.recorder.add_record("request", request=request)
        headers = {"Authorization": f"Bearer {(self.run_directory / 'api-key').read_text().strip()}"}
        events: list[Record] = []
        try:
            with closing(http.client.HTTPConnection(answer["url"], timeout=40)) as connection:
                connection.request("POST", "/v1/completions", json.dumps(request), headers)
                response = connection.getresponse()
                answer |= {"status": response.status, "has_retry_after": "Retry-After" in response.headers}
                for line in response:
                    if (text := line.removeprefix(b"data: ")).startswith(b"{"):
                        events.append(json.loads(text))
        except (OSError, http.client.HTTPException) as error:
            events.append({"error": {"code": "connection", "message": repr(error)}})
        choices = [choice for event in events for choice in event.get("choices", [])]
        for part in events + choices:
            answer |= {name: part[name] for name in ("error", "usage", "finish_reason") if part.get(name)}
        answer["tokens"] = [token for choice in choices for token in choice["logprobs"]["token_ids"]]
        answer["log_probabilities"] = [value for choice in choices for value in choice["logprobs"]["token_logprobs"]]
        answer["versions"] = sorted({(event["step"], event["epoch"]) for event in events if "step" in event})
        self.recorder.add_record("answer", **answer)


def repeat_call(function: Callable[[], None], interval_seconds: float) -> None:
    while True:
        with suppress(subprocess.TimeoutExpired):
            function()
        time.sleep(interval_seconds)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--run-directory", type=Path, required=True, help="from found-run.sh")
    parser.add_argument("--data-directory", type=Path, required=True, help="of this machine's node")
    parser.add_argument("--gateway", action="append", default=[], help="HOST:PORT; also deposit and request answers")
    arguments = parser.parse_args()
    (arguments.output_directory / "exports").mkdir(parents=True, exist_ok=True)
    clients = MachineClients(
        arguments.output_directory, arguments.run_directory, arguments.data_directory, arguments.gateway
    )
    tasks: list[tuple[Callable[[], None], float]] = [
        (lambda: clients.record_output("status", "status"), 0.4),
        (lambda: clients.record_output("probe", "probe"), 0.5),
        (clients.record_export, 0.1),
    ]
    if arguments.gateway:
        tasks += [(lambda: clients.record_output("accounts", "usage", clients.key_options[0]), 0.5)]
        tasks += [(clients.record_deposit, 0.5)] + [(clients.record_answer, 0.2)] * 16
    for task in tasks:
        threading.Thread(target=repeat_call, args=task).start()


if __name__ == "__main__":
    main()
