"""F2: nodes join a stage with 250 MB of weights at 100 Mbit/s and 80 ms, while that stage trains and rotates.

The first joiner is undisturbed. The second loses a source at a quarter of its download and is killed at half of it.
With --real-size, two undisturbed nodes in turn join one of two stages of an 8B model. That needs 50 GB of memory.
"""

import os
import shutil
import signal
import time
from itertools import pairwise
from pathlib import Path

from running_cluster import (
    ROOT,
    RunningCluster,
    create_parser,
    query_status,
    read_events,
    read_lines,
    start_cluster,
)

STAGE_INDEX = 1
LINK_BYTES_PER_SECOND = 100e6 / 8


def get_download_fraction(directory: Path) -> float:
    download = query_status(directory).get("download")
    return float(download["received_bytes"] / download["total_bytes"]) if download else 0.0


def measure_join(cluster: RunningCluster, name: str, is_disturbed: bool) -> None:
    directory = cluster.output_directory / name
    cluster.prepare_joiner(directory)
    sources = [node for node in cluster.read_nodes() if node["stage_index"] == STAGE_INDEX]
    start_time, wire_bytes = time.time(), 0
    process = cluster.spawn_process("node", "--data-dir", directory)
    if is_disturbed:
        cluster.wait_until("25% of the download", lambda: get_download_fraction(directory) > 0.25)
        source = next(node for node in sources if read_events(Path(node["data_dir"]), "state_sent", start_time))
        os.kill(source["pid"], signal.SIGKILL)
        sources.remove(source)
        cluster.wait_until("50% of the download", lambda: get_download_fraction(directory) > 0.5)
        wire_bytes = query_status(directory)["downlink_bytes"]
        process.kill()
        process = cluster.spawn_process("node", "--data-dir", directory)
    cluster.wait_until("a caught_up event", lambda: read_events(directory, "caught_up"))
    wire_bytes += query_status(directory)["downlink_bytes"]
    caught_up, downloads = read_events(directory, "caught_up")[0], read_events(directory, "download_started")
    # The digest covers every weight and all optimizer state.
    saves = read_events(Path(sources[0]["data_dir"]), "saved")
    if caught_up["version"] not in [{"position": save["position"], "digest": save["digest"]} for save in saves]:
        raise RuntimeError(f"{name} holds {caught_up['version']}, which its peers have not saved")
    seconds, link_seconds = caught_up["time"] - start_time, wire_bytes / LINK_BYTES_PER_SECOND
    print(
        f"{name}: {len(downloads)} snapshot of {downloads[0]['byte_count'] / 1e6:.0f} MB at "
        f"{downloads[0]['version']['position']}, caught up at {caught_up['version']['position']} after {seconds:.1f} s; "
        f"received {wire_bytes / 1e6:.0f} MB, or {link_seconds:.1f} s of link time; ratio {seconds / link_seconds:.2f}"
    )
    traced = {"registered", "download_started", "saved", "version_computed", "version_durable", "caught_up"}
    events = [event for event in read_lines(directory / "events.jsonl") if event["event"] in traced]
    print("  " + ", ".join(f"{event['event']} {event['time'] - start_time:.1f}" for event in events), flush=True)
    print(f"  peak memory {read_peak_memory_bytes(process.pid) / 1e9:.1f} GB", flush=True)
    process.terminate()
    process.wait()


def print_step_times(directory: Path) -> None:
    """Print how long each version took after the last backward pass, or after its parent if it is a fold."""
    phase_times = {(event["position"]["step"], event["phase"]): event for event in read_events(directory, "step_phase")}
    saves = read_events(directory, "saved")
    for previous, save in pairwise(saves):
        description = f"{save['position']}: saved after {save['time'] - previous['time']:.0f} s"
        if not save["is_rotation"] and (backward := phase_times.get((save["position"]["step"], "last_backward_done"))):
            description += f", {save['time'] - backward['time']:.0f} s after the last backward pass"
        print(description)


def read_peak_memory_bytes(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024


def measure_real_size(cluster: RunningCluster) -> None:
    cluster.wait_until("the first saved step", cluster.read_steps)
    update_bytes = max(path.stat().st_size for path in cluster.directory.glob("**/state/stage-*.log"))
    print(f"one update takes {update_bytes / 1e6:.0f} MB on disk", flush=True)
    # The first download ends late in a step, so the second contains a save and a rotation.
    for name in ("first", "second"):
        measure_join(cluster, name, is_disturbed=False)
        shutil.rmtree(cluster.output_directory / name / "state")
    nodes = [node for node in cluster.read_nodes() if node["stage_index"] in (STAGE_INDEX, STAGE_INDEX + 1)]
    print("peak GB of the replicas:", [round(read_peak_memory_bytes(node["pid"]) / 1e9, 1) for node in nodes])
    print_step_times(next(Path(node["data_dir"]) for node in nodes if node["stage_index"] == STAGE_INDEX))


def wait_for_middle_of_step(cluster: RunningCluster) -> None:
    """Starting in the middle of a step puts a save and a rotation into a download that is shorter than a step."""
    step_count = len(cluster.read_steps())
    cluster.wait_until("a saved step", lambda: len(cluster.read_steps()) > step_count)
    time.sleep(cluster.read_steps()[-1]["interval_seconds"] / 2)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--real-size", action="store_true", help="use stages of 235M parameters")
    parser.add_argument("--separate-cores", action="store_true", help="reserve half of the cores for the joiners")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if arguments.separate_cores:
        os.sched_setaffinity(0, cores[: (len(cores) + 1) // 2])
    config, scenario, stage_count = ("real-size", "join-real-size", 4) if arguments.real_size else ("wide", "join", 3)
    files = ROOT / f"benchmarks/configs/{config}.toml", ROOT / f"scenarios/{scenario}.toml"
    with start_cluster(arguments.output_directory, *files, "--stages", stage_count, "--steps", 1000) as cluster:
        if arguments.separate_cores:
            os.sched_setaffinity(0, cores[len(cores) // 2 :])
        if arguments.real_size:
            measure_real_size(cluster)
        else:
            for name in ("undisturbed", "disturbed"):
                wait_for_middle_of_step(cluster)
                measure_join(cluster, name, is_disturbed=name == "disturbed")
        print("save intervals:", [round(step["interval_seconds"], 1) for step in cluster.read_steps()])
        print(cluster.check_history(rotation_timeout="10m"))


if __name__ == "__main__":
    main()
