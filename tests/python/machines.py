"""Runs the commands of the documentation on machines that are network namespaces."""

import json
import os
import re
import shutil
import signal
import subprocess
import textwrap
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from namespaces import (
    Namespace,
)
from running_cluster import BINARY

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
TIMEOUT_SECONDS = 240
UNTESTED_SECTIONS = {"Run as a service"}  # Needs root and systemd.


class Guide:
    """The code blocks of one page except `skipped_section`, and a record of which commands the test has used."""

    def __init__(self, file_name: str, skipped_section: str | None = None) -> None:
        sections = (DOCS_DIRECTORY / file_name).read_text().split("\n## ")
        skipped_titles = {*UNTESTED_SECTIONS, skipped_section}
        self.text = "\n".join(section for section in sections if section.partition("\n")[0] not in skipped_titles)
        lines = re.sub(r"\s*\\\n\s*", " ", self.get_code("sh")).splitlines()
        self.commands = [line for line in lines if line and not line.startswith("#")]
        self.unused_commands = set(self.commands)

    def get_code(self, language: str) -> str:
        """Return the concatenated code blocks in `language`."""
        return "".join(map(textwrap.dedent, re.findall(rf"```{language}\n(.*?) *```", self.text, re.DOTALL)))

    def get_command(self, pattern: str, **placeholders: str) -> str:
        """Return the one command that matches the regular expression `pattern`, with `placeholders` substituted."""
        matches = [command for command in self.commands if re.search(pattern, command)]
        assert len(matches) == 1, f"expected one command that matches {pattern!r}, found {matches}"
        command = matches[0]
        self.unused_commands.discard(command)
        for name, value in placeholders.items():
            assert name in command, f"{command!r} has no placeholder {name}"
            command = command.replace(name, value)
        return command


@dataclass
class Machine:
    """A network namespace with its own home directory, which is also the working directory of its commands."""

    namespace: Namespace
    home_directory: Path
    data_directory: str = "~/shapeshift-node"
    process: subprocess.Popen[bytes] | None = None

    def __post_init__(self) -> None:
        self.home_directory.mkdir()

    def wrap_command(self, command: str) -> list[str]:
        search_path = f"{Path(BINARY).absolute().parent}:{os.environ['PATH']}"
        environment = ["env", "-i", f"--chdir={self.home_directory}", f"HOME={self.home_directory}"]
        return self.namespace.wrap_command([*environment, f"PATH={search_path}", "bash", "--norc", "-c", command])

    def run_command(self, command: str) -> str:
        return subprocess.check_output(self.wrap_command(command), text=True, timeout=TIMEOUT_SECONDS).strip()

    def start_command(self, command: str) -> None:
        """Start the machine's main process."""
        self.process = self.start_process(command)

    def start_process(self, command: str) -> subprocess.Popen[bytes]:
        """Start a long-running command. Its output goes to pytest's capture, and it is killed when the test ends."""
        process = self.namespace.exit_stack.enter_context(subprocess.Popen(self.wrap_command(f"exec {command}")))
        self.namespace.exit_stack.callback(process.kill)
        return process

    def start_process_group(self, command: str) -> subprocess.Popen[bytes]:
        """Start a script. It and its background jobs are killed when the test ends."""
        process = subprocess.Popen(self.wrap_command(command), start_new_session=True)

        def kill_group() -> None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

        self.namespace.exit_stack.callback(kill_group)
        return process

    def interrupt_command(self) -> int:
        """Send SIGINT, as Ctrl-C does, and return the exit status."""
        assert self.process is not None
        self.process.send_signal(signal.SIGINT)
        return self.process.wait(TIMEOUT_SECONDS)

    def send_file(self, name: str, *recipients: "Machine") -> None:
        copy = shutil.copytree if (self.home_directory / name).is_dir() else shutil.copy
        for recipient in recipients:
            copy(self.home_directory / name, recipient.home_directory / name)

    def read_lines(self, name: str) -> list[str]:
        return (self.home_directory / name).read_text().splitlines()

    def wait_for_status(self, condition: Callable[[Any], bool]) -> Any:
        """Poll this machine's node until its status satisfies `condition`, and return that status."""
        assert self.process is not None
        return self.poll_status(self.data_directory, condition)

    def poll_status(self, data_directory: str, condition: Callable[[Any], bool]) -> Any:
        """Like `wait_for_status`, for the node in `data_directory`."""
        command = self.wrap_command(f"shapeshift status --json --data-dir {data_directory}")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            assert self.process is None or self.process.poll() is None, f"{self.home_directory}: the node exited"
            result = subprocess.run(command, capture_output=True, check=False)
            if result.returncode == 0 and (status := json.loads(result.stdout))["is_running"] and condition(status):
                return status
            assert time.monotonic() < deadline, f"{self.home_directory}: timeout; the last status is {result}"
            time.sleep(0.3)
