"""Compares each node's peak memory with its budget, on a local cluster. Arguments after the known ones go to `local`.

One node of every stage is restarted with the lowest `--max-memory` that admission accepts. The others have no limit.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def read_status(program: str, directory: str) -> Any:
    result = subprocess.run([program, "status", "--json", "--data-dir", directory], capture_output=True, check=False)
    return json.loads(result.stdout or "{}")


def wait_for_step(local: subprocess.Popen[bytes], program: str, directory: str, step: int) -> None:
    while read_status(program, directory).get("saved_step", 0) < step:
        if local.poll() is not None:
            raise SystemExit(f"local ended with status {local.returncode} before step {step}")
        time.sleep(2)


def restart_with_lowest_budget(node: dict[str, Any]) -> subprocess.Popen[bytes]:
    required_bytes = re.findall(r'"required_bytes":(\d+)', (Path(node["data_dir"]) / "log.jsonl").read_text())[-1]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(2)
    return subprocess.Popen([*node["command"], f"--max-memory={required_bytes}B"], stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", default="target/release/shapeshift")
    parser.add_argument("--measured-steps", type=int, default=10)
    options, local_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        local = subprocess.Popen([options.program, "local", "--data-dir", directory, "--keep-running", *local_options])
        processes = [local]
        try:
            wait_for_step(local, options.program, directory, 1)
            nodes = json.loads((Path(directory) / "nodes.json").read_text())
            processes += map(restart_with_lowest_budget, {node["stage_index"]: node for node in nodes}.values())
            wait_for_step(local, options.program, directory, options.measured_steps)
            for node in nodes:
                status = read_status(options.program, node["data_dir"])
                peak, budget = (status[name] / 1e6 for name in ("peak_memory_bytes", "memory_budget_bytes"))
                print(f"stage {node['stage_index']}: peak {peak:.0f} MB, budget {budget:.0f} MB")
        finally:
            for process in processes:
                process.kill()


if __name__ == "__main__":
    main()
