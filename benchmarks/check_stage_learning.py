"""Checks that training has changed every trainable matrix of every stage of a stopped local cluster.

A short run's loss barely depends on a few middle blocks, so it cannot show that. Rotation changes all weights, and
weight decay their scale, so the comparison uses the normalized Gram matrix of the side that no rotation touches.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

import torch
from running_cluster import try_command
from safetensors.torch import load_file
from torch import Tensor

# Their columns, not their rows, are in the rotated basis.
RESIDUAL_COLUMN_NAMES = ("embedding", "attention_output", "down", "head")
MAX_SIMILARITY = 0.99


def export_stages(cluster_directory: Path) -> dict[int, dict[str, Tensor]]:
    """Returns the tensors of the replica with the highest saved step in each stage."""
    stages: dict[int, dict[str, Tensor]] = {}
    steps: dict[int, int] = {}
    with tempfile.TemporaryDirectory() as temporary_directory:
        path = Path(temporary_directory) / "stage.safetensors"
        for node in json.loads((cluster_directory / "nodes.json").read_text()):
            result = try_command("export-stage", "--data-dir", node["data_dir"], "--output", path)
            if result.returncode == 0 and (step := int(result.stdout.split()[2])) > steps.get(node["stage_index"], -1):
                steps[node["stage_index"]], stages[node["stage_index"]] = step, load_file(path)
            path.unlink(missing_ok=True)
    return stages


def compute_similarity(name: str, initial: Tensor, trained: Tensor) -> float:
    """Returns the cosine between the Gram matrices without their diagonals: 1 if training changed nothing."""
    grams = []
    for matrix in (initial.double(), trained.double()):
        rows = matrix if name.endswith(RESIDUAL_COLUMN_NAMES) else matrix.T
        grams.append((rows @ rows.T).fill_diagonal_(0).flatten())
    return float(torch.cosine_similarity(grams[0], grams[1], dim=0, eps=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("initial_directory", type=Path, help="a cluster with the same seed, after `--steps 1`")
    parser.add_argument("trained_directory", type=Path)
    arguments = parser.parse_args()
    initial = export_stages(arguments.initial_directory)
    trained = export_stages(arguments.trained_directory)
    if not initial or initial.keys() != trained.keys():
        sys.exit(f"the clusters hold stages {sorted(initial)} and {sorted(trained)}")

    unchanged = []
    for stage_index, tensors in sorted(trained.items()):
        names = [name for name, tensor in tensors.items() if tensor.dim() == 2 and name != "exit"]
        similarities = {name: compute_similarity(name, initial[stage_index][name], tensors[name]) for name in names}
        print(f"stage {stage_index}: similarity {min(similarities.values()):.3f} to {max(similarities.values()):.3f}")
        unchanged += [(stage_index, name) for name, value in similarities.items() if not value < MAX_SIMILARITY]
    if unchanged:
        sys.exit(f"these matrices have a similarity of {MAX_SIMILARITY} or more: {unchanged}")


if __name__ == "__main__":
    main()
