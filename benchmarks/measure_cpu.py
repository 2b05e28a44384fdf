"""Runs the first steps of a local cluster, and prints its rate and each kind of thread's CPU time. Linux only."""

import argparse
import json
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from trace_steps import read_histories


def read_save_intervals(directory: Path) -> list[float]:
    path = directory / "steps.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [record["interval_seconds"] for record in map(json.loads, lines) if "interval_seconds" in record]


def wait_for_step(process: subprocess.Popen[bytes], directory: Path, step: int) -> None:
    while len(read_save_intervals(directory)) < step:
        if process.poll() is not None:
            raise SystemExit(f"`local` exited with {process.returncode} before step {step}")
        time.sleep(0.05)


def read_thread_nanoseconds(parent_id: int) -> Counter[str]:
    """Sums the CPU time of the children's threads by name."""
    times: Counter[str] = Counter()
    for child_id in Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text().split():
        with suppress(OSError):
            for thread in Path(f"/proc/{child_id}/task").iterdir():
                name = "network" if thread.name == child_id else (thread / "comm").read_text().strip()
                times[name] += int((thread / "schedstat").read_text().split()[0])
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `local`.", allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/shapeshift")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--last-step", type=int, default=10)
    arguments, local_options = parser.parse_known_args()
    directory, last_step = arguments.data_dir, arguments.last_step
    if directory.exists() or last_step < 2:
        parser.error(f"--data-dir {directory} must not exist, and --last-step {last_step} must be at least 2")
    command = [arguments.binary, "local", "--data-dir", directory, *local_options]
    with subprocess.Popen(command) as process:
        try:
            wait_for_step(process, directory, 1)
            start_times = read_thread_nanoseconds(process.pid)
            wait_for_step(process, directory, last_step)
            times = read_thread_nanoseconds(process.pid) - start_times
        finally:
            process.kill()

    intervals = read_save_intervals(directory)[:last_step]
    batch_tokens = json.loads((directory / "genesis.json").read_text())["config"]["training"]["batch_tokens"]
    event_counts = Counter(event["event"] for events in read_histories(directory) for event in events)
    token_count = (last_step - 1) * batch_tokens
    print("save intervals, s:", *(f"{interval:.1f}" for interval in intervals))
    print("CPU microseconds a token after step 1:", f"{times.total() / 1e3 / token_count:.0f};", end=" ")
    print(", ".join(f"{name} {value / 1e3 / token_count:.0f}" for name, value in times.most_common(6)))
    print(f"{event_counts['became_lead']} leads, {event_counts['became_coordinator']} coordinators")
    print(f"{last_step * batch_tokens / sum(intervals):.0f} tokens/s")


if __name__ == "__main__":
    main()
