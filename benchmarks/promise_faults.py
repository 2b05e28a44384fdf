"""The random faults of check_promises.py."""

import json
import math
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from running_cluster import Record, RunningCluster, allocate_http_address, query_status, run_command

RECOVERY_TIMEOUT_SECONDS = 90


class Recorder:
    """Appends records to `record.jsonl` from any thread."""

    def __init__(self, output_directory: Path) -> None:
        self._path = output_directory / "record.jsonl"
        self._lock = threading.Lock()

    def add_record(self, kind: str, **fields: object) -> None:
        with self._lock, self._path.open("a") as output:
            output.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")


@dataclass(eq=False)
class Node:
    """One identity, and its current process."""

    directory: Path
    identity: str
    stage_index: int
    pid: int
    http_address: str | None = None
    is_vetted: bool = True
    # The monotonic intervals in which the node's gateway was paused, partitioned or stopped.
    outages: list[Record] = field(default_factory=list)

    def begin_outage(self, cause: str) -> None:
        if self.http_address:
            url = f"http://{self.http_address}"
            self.outages.append({"url": url, "cause": cause, "start_time": time.monotonic(), "end_time": math.inf})

    def end_outage(self, cause: str) -> None:
        for outage in self.outages:
            if outage["cause"] == cause:
                outage["end_time"] = min(outage["end_time"], time.monotonic())

    def list_state_directories(self) -> list[Path]:
        return [path for path in [self.directory / "state"] if path.exists()]

    def is_running(self) -> bool:
        try:
            return Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
        except OSError:
            return False

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)
            if number == signal.SIGCONT:
                self.end_outage(signal.SIGSTOP.name)
            else:
                self.begin_outage(number.name)

    def read_link(self) -> Record | None:
        """Return the conditions of the node's emulated link, if it has one."""
        link: Record | None = json.loads((self.directory / "node.json").read_text())["settings"]["supervision"]["link"]
        return link

    def set_partition(self, partition: int) -> None:
        """Move the node's emulated link to one side of a partition. No command does this, so it uses the socket."""
        if (link := self.read_link()) is None:
            return
        request = json.dumps({"SetLinkConditions": link | {"partition": partition}}).encode()
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.directory / "control.sock"))
            connection.sendall(struct.pack(">BI", 1, len(request)) + request)
            if b"Ok" not in (reply := connection.recv(4096)):
                raise RuntimeError(f"{self.directory} refused partition {partition}: {reply!r}")
        if partition == 0:
            self.end_outage("partition")
        else:
            self.begin_outage("partition")


class FaultInjector:
    """Applies one fault at a time, undoes it, and records whether the cluster did what the documents say."""

    def __init__(self, cluster: RunningCluster, options: list[object], recorder: Recorder, seed: int) -> None:
        self.cluster, self.options, self.recorder = cluster, options, recorder
        self.random = random.Random(seed)
        self.nodes = [
            Node(Path(entry["data_dir"]), entry["identity"], entry["stage_index"], entry["pid"])
            for entry in cluster.read_nodes()
        ]
        self.stage_count = 1 + max(node.stage_index for node in self.nodes)
        self.status: Record = {}
        self.has_emulated_links = self.nodes[0].read_link() is not None
        # A command on a stopped cluster selects the newest disk and then reads it, so no disk may be replaced meanwhile.
        self.status_lock, self.usage_lock = threading.Lock(), threading.Lock()
        self.copy_count = 0
        self.joiner_count = 0

    def list_faults(self) -> list[Callable[[], None]]:
        return [self.partition_minorities] * self.has_emulated_links + [
            self.kill_minorities,
            self.pause_minorities,
            self.damage_minority_disks,
            self.kill_coordinator,
            self.kill_stage,
            self.kill_everything,
            self.clone_node,
            self.join_node,
            self.join_without_minorities,
            self.overlap_faults,
        ]

    def expect_condition(self, expectation: str, condition: Callable[[], object]) -> None:
        """Record how long `condition` took, and end the run if it timed out."""
        start_time = time.time()
        while not (is_met := bool(condition())) and time.time() < start_time + RECOVERY_TIMEOUT_SECONDS:
            time.sleep(0.2)
        seconds = time.time() - start_time
        self.recorder.add_record("expectation", expectation=expectation, is_met=is_met, seconds=seconds)
        if not is_met:
            statuses = {node.directory.name: query_status(node.directory) for node in self.nodes}
            (self.cluster.output_directory / "statuses.json").write_text(json.dumps(statuses, indent=1))
            raise TimeoutError(f"not within {RECOVERY_TIMEOUT_SECONDS} s: {expectation}")

    def expect_progress(self, expectation: str, unreachable_nodes: list[Node]) -> None:
        """Expect two rotations, of which one began after this call, and new steps unless training is paused."""
        observers = [node for node in self.nodes if node not in unreachable_nodes]
        initial = max((query_status(node.directory) for node in observers), key=lambda s: s.get("ledger_index", 0))

        def has_progressed() -> bool:
            status = query_status(observers[-1].directory)
            return bool(
                status.get("rotation_count", 0) >= initial["rotation_count"] + 2
                and (status["is_paused"] or status["saved_step"] > initial["saved_step"])
            )

        self.expect_condition(expectation, has_progressed)

    def list_members(self, flag: str) -> set[str]:
        """Refresh `status`, and return the identities for which it shows `flag`."""
        self.status = query_status(self.random.choice(self.nodes).directory)
        stages = self.status["stages"] if self.status.get("is_registered") else []
        return {member["identity"] for stage in stages for member in stage["members"] if member[flag]}

    def expect_recovery(self) -> None:
        """Expect every node to be a replica with a recent version, which makes the next minority a true one.

        It need not be available: P5 also holds while the coordinator keeps work away from a reachable replica.
        """
        self.expect_progress("progress after the fault has ended", [])
        epoch = query_status(self.cluster.directory)["epoch"]

        def is_recovered() -> bool:
            positions = (query_status(node.directory).get("held_position") for node in self.nodes)
            is_current = all(position and position["epoch"] >= epoch for position in positions)
            return is_current and self.list_members("is_replica") >= {node.identity for node in self.nodes}

        self.expect_condition("every node catches up", is_recovered)

    def start_node(self, node: Node) -> subprocess.Popen[bytes]:
        """Start `node` from its directory. Every node of stage 0 becomes a gateway."""
        node.http_address = allocate_http_address() if node.stage_index == 0 else None
        options = ["--http", node.http_address] if node.http_address else []
        process = self.cluster.spawn_process("node", "--data-dir", node.directory, *options)
        node.pid = process.pid
        return process

    def stop_nodes(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        self.recorder.add_record("signal", name=number.name, nodes=[node.directory.name for node in nodes])
        for node in nodes:
            node.send_signal(number)
        self.expect_condition(f"exit on {number.name}", lambda: not any(node.is_running() for node in nodes))
        time.sleep(0.3)  # The other threads of a zombie can still hold the directory's lock.

    def start_nodes(self, nodes: list[Node]) -> list[subprocess.Popen[bytes]]:
        processes = [self.start_node(node) for node in nodes]
        self.expect_condition(
            "a started node answers", lambda: all(query_status(node.directory).get("is_running") for node in nodes)
        )
        return processes

    def restart_gateways(self) -> None:
        for node in self.list_stage_nodes(0):
            self.stop_nodes([node])
            self.start_nodes([node])

    def list_stage_nodes(self, stage_index: int) -> list[Node]:
        return [node for node in self.nodes if node.stage_index == stage_index]

    def list_vetted_nodes(self, stage_index: int) -> list[Node]:
        return [node for node in self.list_stage_nodes(stage_index) if node.is_vetted]

    def select_minorities(self, candidates: list[Node]) -> list[Node]:
        """Return the open nodes and every stage's largest vetted minority, with the coordinator in two of three calls."""
        coordinator = self.status["coordinator"] if self.random.random() < 2 / 3 else None
        selected = [node for node in candidates if not node.is_vetted]
        for stage_index in range(self.stage_count):
            vetted_nodes = self.list_vetted_nodes(stage_index)
            nodes = [node for node in vetted_nodes if node in candidates]
            nodes.sort(key=lambda node: (node.identity != coordinator, self.random.random()))
            selected += nodes[: (len(vetted_nodes) - 1) // 2]
        self.recorder.add_record("minorities", nodes=[node.directory.name for node in selected])
        return selected

    def list_local_nodes(self) -> list[Node]:
        """Return the nodes that `local` created."""
        return [node for node in self.nodes if node.directory.parent == self.cluster.directory]

    def sleep_randomly(self, max_seconds: float) -> None:
        time.sleep(self.random.uniform(0, max_seconds))

    def kill_minorities(self) -> None:
        nodes = self.select_minorities(self.nodes)
        self.stop_nodes(nodes)
        self.expect_progress("P5 with killed minorities", nodes)
        self.start_nodes(nodes)

    def pause_minorities(self) -> None:
        nodes = self.select_minorities(self.nodes)
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        self.expect_progress("P5 with paused minorities", nodes)
        for node in nodes:
            node.send_signal(signal.SIGCONT)

    def partition_minorities(self) -> None:
        """The minorities still reach each other, so they form a whole pipeline with an old version."""
        nodes = self.select_minorities(self.list_local_nodes())
        for node in nodes:
            node.set_partition(1)
        self.expect_progress("P5 with partitioned minorities", nodes)
        self.sleep_randomly(8)
        for node in nodes:
            node.set_partition(0)

    def damage_minority_disks(self) -> None:
        """Restart minorities with an empty, an old or a corrupt disk."""
        nodes = self.select_minorities(self.nodes)
        backups = [self.copy_node(node) for node in nodes]
        self.sleep_randomly(4)
        self.stop_nodes(nodes)
        for node, backup in zip(nodes, backups, strict=True):
            damage = self.random.choice(["empty", "old", "corrupt"])
            self.recorder.add_record("damage", node=node.directory.name, damage=damage)
            for directory in node.list_state_directories():
                if damage == "corrupt":
                    for path in directory.iterdir():
                        if content := bytearray(path.read_bytes()):
                            content[self.random.randrange(len(content))] ^= 0x10
                            path.write_bytes(content)
                    continue
                shutil.rmtree(directory)
                if damage == "old":
                    shutil.copytree(backup / directory.name, directory)
        self.start_nodes(nodes)

    def kill_coordinator(self) -> None:
        nodes = [node for node in self.nodes if node.identity == self.status["coordinator"]]
        self.stop_nodes(nodes, self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        self.sleep_randomly(2)
        self.start_nodes(nodes)

    def kill_stage(self) -> None:
        nodes = self.list_stage_nodes(self.random.randrange(self.stage_count))
        self.stop_nodes(nodes)
        self.sleep_randomly(14)
        self.start_nodes(nodes)

    def kill_everything(self) -> None:
        self.cluster.supervisor.kill()
        self.stop_nodes(self.nodes)
        self.cluster.supervisor.wait()
        self.sleep_randomly(2)
        self.cluster.supervisor = self.cluster.spawn_process(
            "local", "--data-dir", self.cluster.directory, *self.options
        )
        local_nodes = self.list_local_nodes()
        self.start_nodes([node for node in self.nodes if node not in local_nodes])

        def read_pids() -> bool:
            for node in local_nodes:
                node.pid = query_status(node.directory).get("pid", node.pid)
            return all(node.is_running() for node in local_nodes)

        self.expect_condition("local resumes", read_pids)
        self.expect_recovery()
        self.restart_gateways()

    def copy_node(self, node: Node) -> Path:
        """Copy the directory of a running node, as a backup tool would: files can change or vanish meanwhile."""
        self.copy_count += 1
        directory = self.cluster.output_directory / f"copy-{self.copy_count}"
        with suppress(shutil.Error):
            shutil.copytree(node.directory, directory, ignore=shutil.ignore_patterns("control.sock", "*.jsonl*"))
        return directory

    def clone_node(self) -> None:
        """Let a clone replace a node. Then the original, whose disk is now old, replaces the clone."""
        coordinators = [node for node in self.nodes if node.identity == self.status["coordinator"]]
        node = self.random.choice(self.random.choice([coordinators, self.nodes]) or self.nodes)
        options = ["--data-dir", self.copy_node(node), "--listen", "127.0.0.1:0", "--http", allocate_http_address()]
        self.recorder.add_record("clone", node=node.directory.name, is_coordinator=node in coordinators)
        node.begin_outage("clone")
        clone = self.cluster.spawn_process("node", *options)
        self.expect_condition("a clone fences the original", lambda: not node.is_running())
        self.expect_progress("progress with a clone", [node])
        self.start_nodes([node])
        self.expect_condition("the original fences its clone", lambda: clone.poll() is not None)

    def start_joiner(self, is_vetted: bool) -> Node:
        """Start a new identity, and wait until it holds its stage."""
        self.joiner_count += 1
        directory = self.cluster.output_directory / f"joiner-{self.joiner_count}"
        self.cluster.prepare_joiner(directory, is_vetted)
        options = ["--data-dir", directory, "--listen", "127.0.0.1:0"]
        pid = self.cluster.spawn_process("node", *options).pid
        self.expect_condition("a joiner gets a stage", lambda: query_status(directory).get("stage_index") is not None)
        self.expect_condition("a joiner receives its stage", lambda: query_status(directory).get("held_position"))
        status = query_status(directory)
        node = Node(directory, status["identity"], status["stage_index"], pid, is_vetted=is_vetted)
        self.recorder.add_record("joiner", node=directory.name, stage_index=node.stage_index)
        return node

    def join_node(self) -> None:
        """Add an open or a vetted identity. A vetted one can draw stage 0 and become a voter."""
        self.nodes.append(self.start_joiner(is_vetted=self.random.random() < 0.5))

    def join_without_minorities(self) -> None:
        """With the minorities down, the joiner's ratification waits until enough validators have returned."""
        nodes = self.select_minorities(self.nodes)
        self.stop_nodes(nodes)
        self.join_node()
        self.start_nodes(nodes)

    def overlap_faults(self) -> None:
        """Restart, pause and partition any nodes in quick succession, without regard to majorities."""
        paused: set[Node] = set()
        local_nodes = self.list_local_nodes()
        for node in self.random.sample(local_nodes, len(local_nodes) * 3 // 4):
            action = self.random.choice(["restart", "pause"] + ["partition"] * self.has_emulated_links)
            self.recorder.add_record("overlap", node=node.directory.name, action=action)
            if action == "restart":
                self.stop_nodes([node])
                self.start_nodes([node])
            elif action == "pause":
                node.send_signal(signal.SIGSTOP)
                paused.add(node)
            else:
                node.set_partition(self.random.randint(1, 2))
            self.sleep_randomly(0.6)
        for node in self.random.sample(local_nodes, len(local_nodes)):
            if node in paused:
                node.send_signal(signal.SIGCONT)
            node.set_partition(0)
            self.sleep_randomly(0.3)

    def set_paused(self, is_paused: bool) -> None:
        """Pause or resume training. A paused step passes through many epochs and restarts."""

        def submit_proposal() -> bool:
            if query_status(self.cluster.directory).get("is_paused") == is_paused:
                return True
            with suppress(subprocess.CalledProcessError):
                run_command("propose", "pause" if is_paused else "resume", "--data-dir", self.cluster.directory)
            return False

        self.expect_condition("a founders' proposal commits", submit_proposal)

    def inject_faults(self, duration_seconds: float, fault_names: list[str]) -> None:
        """Run `fault_names`, or else all faults, in whole shuffled cycles, a third of them while training is paused."""
        cycle = [getattr(self, name) for name in fault_names] or self.list_faults()
        faults: list[Callable[[], None]] = []
        self.expect_recovery()
        deadline = time.time() + duration_seconds
        while faults or time.time() < deadline:
            faults = faults or self.random.sample(cycle, len(cycle))
            fault, is_paused = faults.pop(), self.random.random() < 1 / 3
            self.set_paused(is_paused)
            self.sleep_randomly(2)
            self.recorder.add_record("fault", name=fault.__name__, is_paused=is_paused)
            fault()
            self.expect_recovery()
        identities = {node.identity for node in self.nodes}
        self.expect_condition("every node is available", lambda: self.list_members("is_available") >= identities)
