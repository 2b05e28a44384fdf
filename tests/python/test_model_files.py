"""A node whose model files are damaged or deleted names the file, or runs without it."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from imported_models import save_model
from local_cluster import TIMEOUT_SECONDS
from running_cluster import BINARY, allocate_http_address, query_status, run_command

NODE_COUNT, VOTER_COUNT = 5, 3


class ImportedRun:
    """The genesis of an imported model with two stages, and the options of its nodes."""

    def __init__(self, stack: ExitStack) -> None:
        self.stack = stack
        save_model(Path("model"), vocab_size=256)
        run_command("import", "model", "--stages=2", "--replicas=2", "--output=stages")
        run_command("prepare", "--corpus=model/config.json", "--format=text", "--output=dataset")
        self.keys = [run_command("keygen", f"--output={index}.key").stdout.strip() for index in range(NODE_COUNT)]
        self.addresses = [allocate_http_address() for _ in range(VOTER_COUNT)]
        founders = [f"--founder={key}" for key in self.keys[:VOTER_COUNT]]
        voters = [f"--voter={key}@{address}" for key, address in zip(self.keys, self.addresses, strict=False)]
        options = ["--config=stages/config.toml", "--dataset=dataset", "--output=genesis.json"]
        run_command("init", *options, *founders, *voters)

    def start_node(self, index: int, *extra_options: str) -> subprocess.Popen[bytes]:
        options = [f"--data-dir=node-{index}", f"--key={index}.key", "--threads=1", *extra_options]
        if index < VOTER_COUNT:
            options += ["--genesis=genesis.json", "--dataset=dataset", "--import=stages"]
            options += [f"--listen={self.addresses[index]}"]
        else:
            signers = ["--genesis=genesis.json", "--key=0.key", "--key=1.key"]
            invitation = run_command("invite", *signers, "--vetted", self.keys[index]).stdout.strip()
            options += ["--invite", invitation, "--listen=127.0.0.1:0"]
        process = self.stack.enter_context(subprocess.Popen([BINARY, "node", *options], stdin=subprocess.DEVNULL))
        self.stack.callback(process.kill)
        return process


@pytest.fixture
def run(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ImportedRun]:
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        yield ImportedRun(stack)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"expected {description}"
        time.sleep(0.1)


def test_node_that_repeats_a_deleted_draft_model_starts(run: ImportedRun) -> None:
    def check_start() -> None:
        process = run.start_node(0, "--draft-model=model")
        wait_until("a status or an exit", lambda: query_status(Path("node-0")) or process.poll() is not None)
        assert process.poll() is None
        process.kill()
        process.wait()

    check_start()
    shutil.rmtree("model")
    check_start()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_imported_stage_is_named_until_it_is_repaired(run: ImportedRun, is_deleted: bool) -> None:
    path = Path("stages/stage-1.safetensors")
    intact_path = path.rename("intact")
    if not is_deleted:
        path.write_bytes(intact_path.read_bytes()[:-100])
    for index in range(NODE_COUNT):
        run.start_node(index)

    def is_file_named() -> bool:
        statuses = [query_status(Path(f"node-{index}")) for index in range(NODE_COUNT)]
        return any(path.name in str(status.get("wait_reasons")) for status in statuses)

    wait_until("the file's name", is_file_named)
    intact_path.rename(path)
    wait_until("the initial save", lambda: query_status(Path("node-0")).get("is_initialized"))
    wait_until("no reason", lambda: not is_file_named())
