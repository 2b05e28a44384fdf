"""Compares the verdicts of a finished local cluster with the faults that its scenario injected.

Usage: check_verdicts.py CLUSTER_DIRECTORY. It fails if an honest node has a verdict, or a faulty one got none in time.
A fault has no effect in a result that its node never sends: an input gradient in stage 0, or a sum without a shard.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

MAX_DETECTION_STEP_COUNT = 50


def read_verdicts(cluster_directory: Path) -> dict[str, dict[str, Any]]:
    """Returns the first `verdict_recorded` event of each identity."""
    paths = cluster_directory.glob("*/events.jsonl")
    events = [json.loads(line) for path in paths for line in path.open() if "verdict_recorded" in line]
    return {event["member"]: event for event in sorted(events, key=lambda event: -event["saved_step"])}


def main() -> int:
    cluster_directory, binary = Path(sys.argv[1]), os.environ.get("SHAPESHIFT_BINARY", "shapeshift")
    verdicts, failure_count = read_verdicts(cluster_directory), 0
    for path in sorted(cluster_directory.glob("*/node.json")):
        fault = json.loads(path.read_text())["settings"]["supervision"].get("arithmetic_fault")
        if fault is None:
            continue
        command = [binary, "keygen", "--show", str(next(path.parent.glob("*.key")))]
        verdict = verdicts.pop(subprocess.check_output(command, text=True).strip(), None)
        step_count = verdict["saved_step"] + 1 - max(fault["first_step"], 1) if verdict else None
        failure_count += step_count is None or step_count > MAX_DETECTION_STEP_COUNT
        outcome = f"verdict after {step_count} saved steps" if verdict else "no verdict"
        print(f"{path.parent.name}: {fault['kind']} in {fault['result'] or 'all results'}: {outcome}")
    print(f"verdicts on honest nodes: {list(verdicts.values())}")
    return int(failure_count + len(verdicts) > 0)


if __name__ == "__main__":
    sys.exit(main())
