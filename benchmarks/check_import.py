"""Compare an imported, rotating model with transformers, and report its perplexity drift."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

REPOSITORY = Path(__file__).resolve().parent.parent
TOLERANCE = 1e-3


def main() -> None:
    """Exit with status 1 if a log-probability or the perplexity is off by more than `TOLERANCE`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--stages", type=int, default=32)
    parser.add_argument("--rotations", type=int, default=10)
    parser.add_argument("--text", type=Path, default=REPOSITORY / "LICENSE-APACHE")
    parser.add_argument("--token-count", type=int, default=1024)
    arguments = parser.parse_args()

    tokens = AutoTokenizer.from_pretrained(arguments.model).encode(arguments.text.read_text())[: arguments.token_count]
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    with torch.no_grad():
        logits = model(torch.tensor([tokens[:-1]])).logits[0].double()
    expected = -torch.nn.functional.cross_entropy(logits, torch.tensor(tokens[1:]), reduction="none")
    expected_perplexity = expected.mean().neg().exp().item()
    print(f"transformers: {len(expected)} tokens, perplexity {expected_perplexity:.7f}", flush=True)

    command = ["cargo", "run", "--quiet", "--release", "--package", "shapeshift-import", "--example", "rotation_drift"]
    command += ["--", arguments.model, str(arguments.stages), str(arguments.rotations)]
    is_within_tolerance = True
    with subprocess.Popen(command, cwd=REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdin is not None
        assert process.stdout is not None
        json.dump(tokens, process.stdin)
        process.stdin.close()
        for record in map(json.loads, process.stdout):
            actual = torch.tensor(record["log_probabilities"], dtype=torch.float64)
            error, perplexity = (actual - expected).abs().max().item(), actual.mean().neg().exp().item()
            print(f"{record['rotation_count']} rotations: perplexity {perplexity:.7f}, error {error:.1e}", flush=True)
            is_within_tolerance &= error < TOLERANCE and abs(perplexity - expected_perplexity) < TOLERANCE
    sys.exit(0 if is_within_tolerance and process.returncode == 0 else 1)


if __name__ == "__main__":
    main()
