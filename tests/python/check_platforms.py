"""Runs the archives in $SHAPESHIFT_ARCHIVES together. Only scripts/check-platforms.sh selects this file."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import openai
import pytest
import running_cluster
from running_cluster import Record, RunningCluster, allocate_http_address, read_events, run_command
from test_schemas import COSTLY_SCHEMAS, complete_chat

COMMAND_TIMEOUT_SECONDS = 300
MATCHING_STEP_COUNT = 12
MODEL = """
[model]
stage_count = 2
width = 32
ffn_width = 64
head_count = 2
sequence_length = 32
"""
TRAINING = """
[training]
batch_tokens = 1024
microbatch_sequences = 2
routing = "random"
"""
# The arithmetic of a large stage, at a small size.
COMPACT_SETTINGS = """
boundary_width = 16
max_haar_width = 8

[codec]
row_coding = "whitened"
whitening_threshold = 0
state_rounding_threshold = 0
"""


@dataclass
class Platform:
    """The command that starts one archive's binary."""

    command: list[str]

    def run_command(self, *arguments: object) -> str:
        command = [*self.command, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
        assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
        return result.stdout

    def spawn_process(self, stack: ExitStack, output_path: Path, *arguments: object) -> subprocess.Popen[bytes]:
        with output_path.open("a") as output:
            process = subprocess.Popen([*self.command, *map(str, arguments)], stdout=output, stderr=output)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process


@pytest.fixture(scope="module")
def platforms(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Platform]]:
    directory = tmp_path_factory.mktemp("platforms")
    for archive in Path(os.environ["SHAPESHIFT_ARCHIVES"]).iterdir():
        if archive.suffix in (".gz", ".zip"):
            shutil.unpack_archive(archive, directory)
    [linux_path] = directory.glob("*x86_64-unknown-linux-gnu/shapeshift")
    [arm_path] = directory.glob("*aarch64-unknown-linux-gnu/shapeshift")
    [windows_path] = directory.glob("*windows-gnu/shapeshift.exe")
    library_path, source_path = (
        windows_path.with_name("bcryptprimitives.dll"),
        Path(__file__).with_name("process_prng.c"),
    )
    subprocess.run(["x86_64-w64-mingw32-gcc", "-shared", "-o", library_path, source_path, "-ladvapi32"], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(running_cluster, "BINARY", str(linux_path))
        patch.setenv("WINEPREFIX", str(directory / "wine"))
        patch.setenv("WINEDEBUG", "-all")
        patch.setenv("WINEDLLOVERRIDES", "mscoree=;mshtml=")
        # Wine's services would otherwise start with a command, and keep its pipes open.
        (directory / "wine").mkdir()
        for command in (["wineserver", "--persistent"], ["wineboot", "--init"]):
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        yield {
            "arm": Platform(["qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", str(arm_path)]),
            "windows": Platform(["wine", str(windows_path)]),
        }
        subprocess.run(["wineserver", "--kill"], check=False)
    shutil.rmtree(directory)


class ForeignNode:
    """An open member of stage 1 on another platform."""

    def __init__(self, cluster: RunningCluster, stack: ExitStack, platform: Platform, name: str) -> None:
        self.cluster, self.stack, self.platform = cluster, stack, platform
        self.directory = cluster.output_directory / name
        self.saved_event_count = 0

    def start_process(self, *options: object) -> None:
        output_path = self.directory.with_suffix(".txt")
        arguments = ["node", "--data-dir", self.directory, *options]
        self.process = self.platform.spawn_process(self.stack, output_path, *arguments)

    def get_status(self) -> Record:
        assert self.process.poll() is None, self.directory.with_suffix(".txt").read_text()
        if not (self.directory / "node.json").exists():
            return {}
        return dict(json.loads(self.platform.run_command("status", "--json", "--data-dir", self.directory)))

    def wait_for_training(self) -> None:
        """Wait for credit and for rotations, and for versions that this node has computed and the stage has saved."""
        earlier_count = len(read_events(self.directory, "version_computed"))
        self.cluster.wait_until(f"{self.directory.name} to register", lambda: self.get_status().get("is_registered"))
        credit = self.get_status()["work"]["credited_tokens"]

        def has_trained() -> bool:
            versions = self.list_saved_versions(earlier_count)
            step_count, epoch_count = (len({version[index] for version in versions}) for index in (0, 1))
            return step_count >= MATCHING_STEP_COUNT and epoch_count >= 3

        self.cluster.wait_until(f"{self.directory.name} to train", has_trained)
        self.cluster.wait_until("work credit", lambda: self.get_status()["work"]["credited_tokens"] > credit)

    def list_saved_versions(self, first_index: int) -> list[tuple[int, int]]:
        """Return the saved steps and epochs that this node has computed, after comparing the digests with Linux's."""
        peer = next(node for node in self.cluster.read_nodes() if node["stage_index"] == 1)
        peer_directory = Path(peer["data_dir"])
        saved_digests = {event["digest"] for event in read_events(peer_directory, "saved")}
        records = [event["record"] for event in read_events(peer_directory, "version_computed")]
        saved_records = {get_record_key(it): it for it in records if it["version"]["digest"] in saved_digests}
        versions = []
        for event in read_events(self.directory, "version_computed")[first_index:]:
            if expected := saved_records.get(get_record_key(event["record"])):
                assert event["record"]["version"] == expected["version"]
                versions.append((expected["version"]["position"]["step"], expected["version"]["position"]["epoch"]))
        return versions


def get_record_key(record: Record) -> str:
    return json.dumps([record["version"]["position"], record["attempt"]])


@pytest.mark.parametrize("settings", ["", COMPACT_SETTINGS], ids=["plain", "compact"])
def test_windows_and_arm_nodes_train_with_equal_digests_and_survive_a_kill(
    platforms: dict[str, Platform], tmp_path: Path, settings: str
) -> None:
    config_path = tmp_path / "config.toml"
    config_path.write_text(f"{MODEL}{settings}{TRAINING}[placement]\nunguarded_stages = [1]\n")
    options: list[object] = ["--config", config_path, "--steps", 1_000_000, "--rotation-interval", "2s"]
    with ExitStack() as stack:
        cluster = RunningCluster(tmp_path / "run", [*options, "--link", "100mbit,80ms"], stack)
        cluster.timeout_seconds = COMMAND_TIMEOUT_SECONDS
        cluster.wait_until("a saved step", cluster.read_steps)
        nodes = [ForeignNode(cluster, stack, platform, name) for name, platform in platforms.items()]
        for node in nodes:
            token = run_command("invite", "--data-dir", cluster.directory).stdout.strip()
            assert "3 of 3 answer" in node.platform.run_command("doctor", "--invite", token)
            node.start_process("--invite", token, "--threads", 1)
        for node in nodes:
            node.wait_for_training()
        for node in nodes:
            node.process.kill()
            node.process.wait()
            node.start_process()
        for node in nodes:
            node.wait_for_training()
            assert not read_events(node.directory, "storage_failed") + read_events(
                node.directory, "corruption_detected"
            )
        cluster.check_history()


@pytest.mark.parametrize("has_relay", [True, False], ids=["relay", "plain-quic"])
def test_run_of_only_windows_nodes_trains_and_pauses_a_voter(
    platforms: dict[str, Platform], tmp_path: Path, has_relay: bool
) -> None:
    """Every command and node runs under Wine, on real sockets."""
    windows, relay_address = platforms["windows"], allocate_http_address()
    (tmp_path / "config.toml").write_text(f"{MODEL}{TRAINING}")
    with ExitStack() as stack:
        windows.spawn_process(stack, tmp_path / "relay.txt", "relay", "--listen", relay_address)
        windows.run_command("prepare", "--output", tmp_path / "dataset")
        names = [f"key-{index}" for index in range(5)]
        public_keys = [windows.run_command("keygen", "--output", tmp_path / f"{name}.key").strip() for name in names]
        addresses = [allocate_http_address() for _ in range(3)]
        genesis = ["--genesis", tmp_path / "genesis.json"]
        options = ["--config", tmp_path / "config.toml", "--dataset", tmp_path / "dataset", "--replicas", 2]
        options += ["--steps", 1_000_000, "--output", genesis[1]]
        options += ["--relay", f"http://{relay_address}"] if has_relay else []
        for public_key, address in zip(public_keys, addresses, strict=False):
            options += ["--founder", public_key, "--voter", f"{public_key}@{address}"]
        windows.run_command("init", *options)
        founders = [*genesis, "--key", tmp_path / "key-0.key", "--key", tmp_path / "key-1.key"]
        node_options = [[*genesis, "--dataset", tmp_path / "dataset", "--listen", address] for address in addresses]
        for public_key, extra_options in zip(public_keys[3:], [[], ["--relay-only"] if has_relay else []], strict=True):
            token = windows.run_command("invite", *founders, "--vetted", public_key).strip()
            node_options.append(["--invite", token, *extra_options])
        processes = []
        for name, options in zip(names, node_options, strict=True):
            arguments = ["node", "--data-dir", tmp_path / name, "--key", tmp_path / f"{name}.key", "--threads", 1]
            processes.append(windows.spawn_process(stack, tmp_path / f"{name}.txt", *arguments, *options))
        target = ["--data-dir", tmp_path / names[2]]

        def wait_for_step(step: int) -> int:
            deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
            while time.monotonic() < deadline and all(process.poll() is None for process in processes):
                if (tmp_path / names[2] / "node.json").exists():
                    status = json.loads(windows.run_command("status", "--json", *target))
                    if status["is_registered"] and status["saved_step"] >= step:
                        return int(status["saved_step"])
                time.sleep(0.5)
            raise TimeoutError(f"expected step {step}: {[path.read_text() for path in tmp_path.glob('*.txt')]}")

        step = wait_for_step(5)
        assert "paused until" in windows.run_command("pause", *target)
        assert json.loads(windows.run_command("status", "--json", *target))["is_standby"]
        windows.run_command("resume", *target)
        wait_for_step(step + 20)
        windows.run_command("propose", "pause", *founders, *target)
        assert json.loads(windows.run_command("probe", "--json", *target))["log_probabilities"]


def test_local_cluster_runs_on_windows_and_resumes(platforms: dict[str, Platform], tmp_path: Path) -> None:
    (tmp_path / "config.toml").write_text(f"{MODEL}{TRAINING}")
    options = ["--config", tmp_path / "config.toml", "--data-dir", tmp_path / "cluster", "--steps", 5]
    for _ in range(2):
        platforms["windows"].run_command("local", *options, "--report", tmp_path / "report.json")
        assert json.loads((tmp_path / "report.json").read_text())["saved_step"] == 5


def test_grammar_workers_run_on_windows_within_their_limits(platforms: dict[str, Platform], tmp_path: Path) -> None:
    (tmp_path / "config.toml").write_text(f"{MODEL}{TRAINING}")
    address, output_path = allocate_http_address(), tmp_path / "local.txt"
    options = ["--config", tmp_path / "config.toml", "--data-dir", tmp_path / "cluster", "--steps", 1, "--keep-running"]
    with ExitStack() as stack:
        process = platforms["windows"].spawn_process(stack, output_path, "local", *options, "--http", address)
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while "Sample:" not in output_path.read_text(errors="replace"):
            assert process.poll() is None and time.monotonic() < deadline, output_path.read_text(errors="replace")
            time.sleep(0.5)
        api_key = (tmp_path / "cluster" / "api-key").read_text().strip()
        client = openai.OpenAI(base_url=f"http://{address}/v1", api_key=api_key, max_retries=0)
        with pytest.raises(openai.BadRequestError, match="CPU time"):
            complete_chat(client, COSTLY_SCHEMAS["slow"], max_tokens=3)
        with pytest.raises(openai.BadRequestError, match="MiB of memory"):
            complete_chat(client, COSTLY_SCHEMAS["exponential"], max_tokens=3)
        assert complete_chat(client, {"enum": ["yes", "no"]})[0].message.content in ('"yes"', '"no"')
