"""The faults of check_promises.py that take every holder of a saved version away at once."""

import json
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from promise_faults import FaultInjector, Node
from running_cluster import run_command

HOLDER_DELAY_SECONDS = 25
VETTED_PAUSE_SECONDS = 4


def restore_disk(node: Node, backup: Path) -> None:
    for directory in node.list_state_directories():
        shutil.rmtree(directory)
        (backup / directory.name).rename(directory)


class OutageInjector(FaultInjector):
    """Adds whole-cluster restarts with old disks, open majorities, and the departure of a whole stage."""

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            *super().list_faults(),
            self.restart_holders_last,
            self.restart_in_random_order,
            self.remove_open_majority,
            self.terminate_stage,
        ]

    def back_up_disk(self, node: Node) -> Path:
        """Pause `node` during the copy, so that it is consistent."""
        node.send_signal(signal.SIGSTOP)
        backup = self.copy_node(node)
        node.send_signal(signal.SIGCONT)
        return backup

    def crash_with_old_disks(self, lagging_nodes: list[Node]) -> list[Node]:
        """Run without `lagging_nodes`, kill all nodes, and return those whose disks have been rolled back.

        Each stage gets one, except the last that validates: its validators tolerate one fewer than they have stages.
        """
        self.stop_nodes(lagging_nodes)
        backups = {}
        for stage_index in sorted(set(range(self.stage_count)) - {min(self.stage_count, 4) - 1}):
            node = self.random.choice([n for n in self.list_vetted_nodes(stage_index) if n not in lagging_nodes])
            backups[node] = self.back_up_disk(node)
        self.expect_progress("P5 with killed minorities", lagging_nodes)
        self.sleep_randomly(4)
        self.stop_nodes(self.nodes)
        self.restore_old_disks(backups)
        return list(backups)

    def restore_old_disks(self, backups: dict[Node, Path]) -> None:
        """Replace disks of a stopped cluster."""
        with self.status_lock, self.usage_lock:
            self.recorder.add_record("old_disks")
            for node, backup in backups.items():
                restore_disk(node, backup)

    def restart_holders_last(self) -> None:
        """The nodes that return first have all missed or forgotten the last saves. In an odd stage, they are a majority."""
        lagging_nodes = self.select_minorities(self.nodes)
        stale_nodes = lagging_nodes + self.crash_with_old_disks(lagging_nodes)
        self.start_all_nodes(delayed_nodes=[node for node in self.nodes if node not in stale_nodes])

    def restart_in_random_order(self) -> None:
        """Start the nodes one by one. A voter with a current disk comes last."""
        lagging_nodes = [node for node in self.select_minorities(self.nodes) if self.random.random() < 0.5]
        stale_nodes = lagging_nodes + self.crash_with_old_disks(lagging_nodes)
        last_voter = self.random.choice([node for node in self.list_stage_nodes(0) if node not in stale_nodes])
        for node in self.random.sample(self.nodes, len(self.nodes)):
            if node is not last_voter:
                self.start_nodes([node])
                self.sleep_randomly(12 / len(self.nodes))
        time.sleep(self.random.uniform(8, 12))
        self.start_nodes([last_voter])

    def start_all_nodes(self, delayed_nodes: list[Node]) -> None:
        self.start_nodes([node for node in self.nodes if node not in delayed_nodes])
        time.sleep(HOLDER_DELAY_SECONDS)
        self.start_nodes(delayed_nodes)

    def remove_open_majority(self) -> None:
        """Open joiners outnumber a stage's vetted replicas, run while those are paused, and leave for good."""
        joiners: list[Node] = []
        while True:
            joiners.append(self.start_joiner(is_vetted=False))
            vetted_nodes = self.list_vetted_nodes(joiners[-1].stage_index)
            if sum(node.stage_index == joiners[-1].stage_index for node in joiners) > len(vetted_nodes):
                break
        identities = {node.identity for node in joiners}
        self.expect_condition("open joiners become replicas", lambda: self.list_members("is_replica") >= identities)
        usage = json.loads(run_command("usage", "--json", "--data-dir", joiners[0].directory).stdout)
        self.recorder.add_record(
            "open_usage", node=joiners[0].directory.name, identity=joiners[0].identity, usage=usage
        )
        for node in vetted_nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(VETTED_PAUSE_SECONDS)
        self.stop_nodes(joiners, self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        for node in vetted_nodes:
            node.send_signal(signal.SIGCONT)

    def terminate_stage(self) -> None:
        """Send SIGTERM to all vetted replicas of a stage. Those that exit with 0 delete their state, as they may."""
        nodes = self.list_vetted_nodes(self.random.randrange(self.stage_count))
        # Only the parent of a process can read its exit code.
        self.stop_nodes(nodes)
        processes = self.start_nodes(nodes)
        self.expect_recovery()
        max_delay_seconds = self.random.choice([0, 4, 4])
        for node in nodes:
            node.send_signal(signal.SIGTERM)
            self.sleep_randomly(max_delay_seconds)
        self.expect_condition("exit on SIGTERM", lambda: not any(node.is_running() for node in nodes))
        exit_codes = [process.wait() for process in processes]
        self.recorder.add_record("termination", stage_index=nodes[0].stage_index, exit_codes=exit_codes)
        for node, exit_code in zip(nodes, exit_codes, strict=True):
            for directory in node.list_state_directories() if exit_code == 0 else []:
                shutil.rmtree(directory)
        self.start_nodes(nodes)
