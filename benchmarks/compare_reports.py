"""Prints a benchmark's score, and fails if its validation loss is too far above the reference's."""

import argparse
import json
import sys
from pathlib import Path

MAX_LOSS_RATIO = 1.02


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("local_report", type=Path)
    parser.add_argument("reference_report", type=Path)
    arguments = parser.parse_args()
    local = json.loads(arguments.local_report.read_text())
    reference = json.loads(arguments.reference_report.read_text())
    if local["saved_tokens"] != reference["saved_tokens"]:
        sys.exit(f"saved_tokens is {local['saved_tokens']}, but the reference's is {reference['saved_tokens']}")

    loss_ratio = local["validation_loss"] / reference["validation_loss"]
    intervals = local["save_interval_seconds"]
    print(f"saved tokens/s     {local['saved_tokens_per_second']:.0f}")
    print(f"validation loss    {local['validation_loss']:.4f} ({loss_ratio:.4f} times the reference's)")
    print(
        f"save interval      p50 {intervals['p50']:.2f} s, p99 {intervals['p99']:.2f} s, max {intervals['max']:.2f} s"
    )
    print(f"rotations          {local['rotation_count']}")
    print(f"uplink bytes/token {local['uplink_bytes_per_saved_token']:.0f}")
    print(f"peak node memory   {local['peak_node_memory_bytes'] / 1e6:.0f} MB")
    if loss_ratio > MAX_LOSS_RATIO:
        sys.exit(f"the score does not count: the loss ratio {loss_ratio:.4f} exceeds {MAX_LOSS_RATIO}")


if __name__ == "__main__":
    main()
