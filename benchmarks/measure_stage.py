"""Measures the memory, the disk writes and the joins of a middle stage of configs/dorado-8b.toml, with emulated GPUs.

One node joins while the run trains, and another after it is paused. The benchmark needs 30 GB of memory.
"""

import time
from pathlib import Path

from join import STAGE_INDEX, read_peak_memory_bytes
from running_cluster import ROOT, RunningCluster, create_parser, query_status, read_events, run_command, start_cluster

FIRST_JOIN_STEP = 2


def is_available(directory: Path, identity: str) -> bool:
    stages = query_status(directory).get("stages", [])
    return any(member["identity"] == identity and member["is_available"] for it in stages for member in it["members"])


def measure_join(cluster: RunningCluster, name: str, is_training: bool) -> None:
    directory = cluster.output_directory / name
    identity = cluster.prepare_joiner(directory)
    start_time, start_step_count = time.time(), len(cluster.read_steps())
    process = cluster.spawn_process("node", "--data-dir", directory)
    cluster.wait_until("a caught_up event", lambda: read_events(directory, "caught_up"))
    cluster.wait_until("an available joiner", lambda: is_available(directory, identity))
    download, seconds = read_events(directory, "download_started")[0], time.time() - start_time
    print(
        f"{name}: snapshot of {download['byte_count'] / 1e6:.0f} MB from {download['time'] - start_time:.1f} s; "
        f"received {query_status(directory)['downlink_bytes'] / 1e6:.0f} MB; available after {seconds:.1f} s"
    )
    if is_training:
        cluster.wait_until(
            "a contribution", lambda: any(it["phase"] == "contributed" for it in read_events(directory, "step_phase"))
        )
        step_count = len(cluster.read_steps()) - start_step_count
        print(f"  contributed after {time.time() - start_time:.0f} s and {step_count} saved steps")
    print(f"  peak memory {read_peak_memory_bytes(process.pid) / 1e9:.2f} GB", flush=True)


def print_resources(cluster: RunningCluster) -> None:
    for node in cluster.read_nodes():
        if node["stage_index"] == STAGE_INDEX:
            written_bytes = int(Path(f"/proc/{node['pid']}/io").read_text().split("wchar:")[1].split()[0])
            log_bytes = sum(path.stat().st_size for path in Path(node["data_dir"]).glob("state/stage-*.log"))
            print(
                f"replica: peak memory {read_peak_memory_bytes(node['pid']) / 1e9:.2f} GB; "
                f"wrote {written_bytes / 1e6:.0f} MB, of which {log_bytes / 1e6:.0f} MB are in its logs",
                flush=True,
            )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--step-count", type=int, default=8, help="the steps before the pause; 1 skips the first join")
    parser.add_argument("--config", type=Path, default=ROOT / "benchmarks/configs/middle-stage.toml")
    arguments = parser.parse_args()
    with start_cluster(arguments.output_directory, arguments.config, ROOT / "scenarios/middle-stage.toml") as cluster:
        if arguments.step_count > FIRST_JOIN_STEP:
            cluster.wait_until("the first steps", lambda: len(cluster.read_steps()) >= FIRST_JOIN_STEP)
            measure_join(cluster, "busy", is_training=True)
        cluster.wait_until("the last step", lambda: len(cluster.read_steps()) >= arguments.step_count, 3600)
        run_command("propose", "pause", "--data-dir", cluster.directory)
        print("save intervals:", [round(step["interval_seconds"], 1) for step in cluster.read_steps()])
        print_resources(cluster)
        measure_join(cluster, "idle", is_training=False)
        print(cluster.check_history(rotation_timeout="10m"))


if __name__ == "__main__":
    main()
