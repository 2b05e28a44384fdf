"""Runs the second part of docs/guide/tutorial.md as one shell script, while nodes crash, lose their disks, join and leave."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from machines import TIMEOUT_SECONDS, Guide, Machine
from namespaces import create_internet
from object_store import READER_KEY_ID, READER_SECRET, start_object_store

GATEWAY = "voter-1"
CRASHING_NODES = ["volunteer-1", "voter-2", "volunteer-2", "volunteer-3", "voter-3", "volunteer-4", "volunteer-5"]


def kill_process(pid: int) -> None:
    """Kill a child of this process or of the script, and wait until all of its threads have exited."""
    os.kill(pid, signal.SIGKILL)
    with suppress(FileNotFoundError, ProcessLookupError):
        while not all(text in Path(f"/proc/{pid}/status").read_text() for text in ["(zombie)", "Threads:\t1\n"]):
            time.sleep(0.02)


class Churn:
    """Disrupts one node of the script at a time, so that every stage keeps its majority."""

    def __init__(self, machine: Machine, script: subprocess.Popen[bytes]) -> None:
        self.machine, self.script = machine, script
        self.deadline = time.monotonic() + 3 * TIMEOUT_SECONDS

    def wait_for_status(self, name: str, condition: Callable[[Any], bool]) -> Any:
        def check_status(status: Any) -> bool:
            assert self.script.poll() in (None, 0), "a command of the walk-through failed"
            assert time.monotonic() < self.deadline, f"the walk-through timed out at {status}"
            return condition(status)

        return self.machine.poll_status(f"nodes/{name}", check_status)

    def wait_until_available(self, name: str) -> Any:
        def is_available(status: Any) -> bool:
            members = [member for stage in status["stages"] for member in stage["members"] if member["is_available"]]
            return bool(status["is_registered"]) and any(member["identity"] == status["identity"] for member in members)

        return self.wait_for_status(name, is_available)

    def start_node(self, name: str, options: str = "") -> subprocess.Popen[bytes]:
        return self.machine.start_process(f"shapeshift node --data-dir nodes/{name} {options} &>> {name}.log")

    def crash_node(self, name: str, loses_state: bool) -> None:
        status = self.wait_until_available(name)
        kill_process(status["pid"])
        if loses_state:
            shutil.rmtree(self.machine.home_directory / "nodes" / name / "state")
        self.start_node(name)
        assert self.wait_until_available(name)["stage_index"] == status["stage_index"]
        self.wait_for_status(name, lambda status: all(row["min_holder_count"] >= 3 for row in status["checkpoints"]))

    def run_until_script_ends(self) -> None:
        """Each round adds an open volunteer, crashes and restarts a vetted node, and lets that volunteer leave."""
        self.wait_for_status(GATEWAY, lambda status: status["saved_step"] > 0)
        for index, name in enumerate(itertools.cycle(CRASHING_NODES)):
            if self.script.poll() == 0:
                return
            invitation = self.machine.run_command("shapeshift invite --genesis genesis.json --key founder-2.key")
            newcomer = self.start_node(f"open-{index}", f"--invite {invitation}")
            self.crash_node(name, loses_state=index % 3 == 2)
            self.wait_until_available(f"open-{index}")
            newcomer.terminate()
            assert newcomer.wait(TIMEOUT_SECONDS) == 0


def test_walkthrough_ends_with_a_chat_model_under_churn(tmp_path: Path) -> None:
    with ExitStack() as exit_stack:
        machine = Machine(create_internet(exit_stack), tmp_path / "home")
        start_object_store(machine, "127.0.0.1")
        prelude = f"set -e; exec > output.txt; S3_KEY_ID={READER_KEY_ID} S3_SECRET={READER_SECRET}\n"
        epilogue = "\necho $good_step > good-step.txt"
        tutorial = Guide("guide/tutorial.md", skipped_section="Train a model and ask it")
        script = machine.start_process_group(prelude + tutorial.get_code("sh") + epilogue)
        Churn(machine, script).run_until_script_ends()

        def query_gateway(command: str) -> Any:
            return json.loads(machine.run_command(f"shapeshift {command} --json --data-dir nodes/{GATEWAY}"))

        output = "\n".join(machine.read_lines("output.txt"))
        assert all(text in output for text in ["training has diverged", ": 0.75", ": 0.25", '" Lima."']), output
        status = query_gateway("status")
        assert len(status["datasets"]) == 1 and status["changed_settings"]["model.sequence_length"] == "64"
        assert status["verification"]["verdicts"] == []
        good_step = int(machine.read_lines("good-step.txt")[0])
        assert good_step >= 50 and any(row["kind"] == "pinned" for row in status["checkpoints"])
        assert status["saved_tokens"] == 256 * (good_step + 9) + 512 * (status["saved_step"] - good_step - 9)

        answer = json.loads(machine.read_lines("answer.json")[0])
        assert (answer["choices"][0]["finish_reason"], answer["step"]) == ("stop", status["saved_step"])
        charge = 100 * answer["usage"]["prompt_tokens"] + 400 * answer["usage"]["completion_tokens"]
        statement = query_gateway("statement --period 1 --key founder-4.key")
        assert [account["charged_amount"] for account in statement["members"]] == [charge]
        revenues = [volunteer["revenue"] for volunteer in statement["volunteers"]]
        assert len(revenues) >= 9 and charge - len(revenues) <= sum(revenues) <= charge

        identities = [row["identity"] for row in query_gateway("exposure")]
        assert len(set(identities)) == len(identities) > 9
        machine.run_command("! shapeshift propose pause --key founder-1.key --data-dir nodes/voter-1")
        machine.run_command("shapeshift check-history --data-dir nodes >&2")
