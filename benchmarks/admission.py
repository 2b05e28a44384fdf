"""How long honest joiners wait under the default placement, and how small a stage becomes.

A cluster trains under churn throughout. After a phase with churn alone, a surge of open identities joins and later
crashes all at once, and then a surge of vetted identities joins. A joiner is serving once it is an available replica.
"""

import statistics
import subprocess
import time
from collections.abc import Callable

from running_cluster import ROOT, Record, RunningCluster, create_parser, query_status, start_cluster

# The time for which steps are observed after a surge is serving, and after its crash.
OBSERVATION_SECONDS = 45


class AdmissionMonitor:
    """Polls the status, and follows every joiner from its start until it is serving."""

    def __init__(self, cluster: RunningCluster) -> None:
        self.cluster = cluster
        self.status: Record = {}
        self.process_ids = {node["identity"]: node["pid"] for node in cluster.read_nodes()}
        # The rotation count and the time at each waiting identity's start.
        self.waiting: dict[str, tuple[int, float]] = {}
        self.waits: list[tuple[int, float]] = []
        self.stage_sizes: list[tuple[int, int]] = []
        cluster.wait_until("a status", self.poll_status)

    def add_joiner(self, identity: str) -> None:
        self.waiting[identity] = (self.status["rotation_count"], time.time())

    def poll_status(self) -> bool:
        """Record one status. Return False if no node gave a current one."""
        status = query_status(self.cluster.directory)
        if not status.get("is_registered") or status["ledger_index"] < self.status.get("ledger_index", 0):
            return False
        self.status = status
        process_ids = {node["identity"]: node["pid"] for node in self.cluster.read_nodes()}
        for identity, _ in process_ids.items() - self.process_ids.items():
            self.add_joiner(identity)
        for identity in (self.process_ids.keys() - process_ids.keys()) & self.waiting.keys():
            print(f"  a joiner crashed after waiting {time.time() - self.waiting.pop(identity)[1]:.0f} s")
        self.process_ids = process_ids
        for stage in status["stages"]:
            self.stage_sizes.append((stage["replica_count"], stage["available_replica_count"]))
            for member in stage["members"]:
                if member["is_replica"] and member["is_available"] and member["identity"] in self.waiting:
                    rotation_count, start_time = self.waiting.pop(member["identity"])
                    self.waits.append((status["rotation_count"] - rotation_count, time.time() - start_time))
        return True

    def measure_phase(self, name: str, seconds: float, is_complete: Callable[[], bool] = lambda: True) -> None:
        """Poll until `is_complete` holds and for `seconds` more, and print the figures of that time."""
        self.waits, self.stage_sizes, start_time = [], [], time.time()
        self.cluster.wait_until("all admissions", lambda: self.poll_status() and is_complete())
        end_time = time.time() + seconds
        self.cluster.wait_until(
            "the end of the phase", lambda: self.poll_status() and time.time() > end_time, seconds + 900
        )
        print(f"{name}, {time.time() - start_time:.0f} s:")
        if self.waits:
            epochs, durations = zip(*self.waits, strict=True)
            print(
                f"  {len(epochs)} joiners waited a median of {statistics.median(epochs):g} rotations and "
                f"{statistics.median(durations):.1f} s, and at most {max(epochs)} and {max(durations):.1f} s; "
                f"{len(self.waiting)} are still waiting"
            )
        replica_counts, available_counts = zip(*self.stage_sizes, strict=True)
        print(f"  the smallest stage had {min(replica_counts)} replicas, and {min(available_counts)} available")
        print("  available replicas at the end:", [stage["available_replica_count"] for stage in self.status["stages"]])
        intervals = [step["interval_seconds"] for step in self.cluster.read_steps() if step["time"] > start_time]
        median_interval = statistics.median(intervals)
        print(f"  {len(intervals)} saves, median {median_interval:.1f} s, longest {max(intervals):.1f} s", flush=True)

    def measure_surge(self, joiner_count: int, is_vetted: bool) -> list[subprocess.Popen[bytes]]:
        """Start `joiner_count` nodes at once, and return their processes once all are serving."""
        name = "vetted" if is_vetted else "open"
        directories = [self.cluster.output_directory / f"{name}-{index}" for index in range(joiner_count)]
        identities = [self.cluster.prepare_joiner(directory, is_vetted) for directory in directories]
        self.cluster.wait_until("a status", self.poll_status)
        for identity in identities:
            self.add_joiner(identity)
        processes = [self.cluster.spawn_process("node", "--data-dir", directory) for directory in directories]
        self.measure_phase(
            f"surge of {joiner_count} {name} identities",
            OBSERVATION_SECONDS,
            lambda: self.waiting.keys().isdisjoint(identities),
        )
        return processes


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--churn-seconds", type=float, default=360, help="the length of the phase with churn alone")
    parser.add_argument("--surge-size", type=int, default=100, help="the identities in each surge")
    parser.add_argument("--replicas", type=int, default=8, help="the initial replicas of each stage")
    arguments = parser.parse_args()
    files = ROOT / "benchmarks/configs/admission.toml", ROOT / "scenarios/admission.toml"
    with start_cluster(arguments.output_directory, *files, "--replicas", arguments.replicas) as cluster:
        cluster.wait_until("a saved step", cluster.read_steps)
        monitor = AdmissionMonitor(cluster)
        monitor.measure_phase("churn", arguments.churn_seconds)
        for process in monitor.measure_surge(arguments.surge_size, is_vetted=False):
            process.kill()
        # A step that was complete before the crash may still be saved.
        step_count = len(cluster.read_steps()) + 2
        monitor.measure_phase(
            "crash of that surge", OBSERVATION_SECONDS, lambda: len(cluster.read_steps()) > step_count
        )
        monitor.measure_surge(arguments.surge_size, is_vetted=True)
        print(cluster.check_history())


if __name__ == "__main__":
    main()
