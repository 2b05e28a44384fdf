"""Times one stage's forward and backward pass in PyTorch eager and in Shapeshift, alternately on the same core.

The stage is one block and its frozen exit matrix. Run from the repository root:

    python benchmarks/compare_kernels.py [--width 128] [--ffn-width 352] [--sequence-count 1]
"""

import argparse
import json
import os
import statistics
import subprocess
import time

import torch
from llama import DEFAULT_CONFIG, Config, LlamaBlock
from torch import nn

BENCHMARK_PATH = os.path.join(os.environ.get("CARGO_TARGET_DIR", "target"), "release", "examples", "time_passes")


def get_model_config(options: argparse.Namespace) -> Config:
    return {name: getattr(options, name) for name in ("width", "ffn_width", "head_count", "sequence_length")}


def time_pytorch(options: argparse.Namespace, precision: str) -> tuple[float, float]:
    """Returns the median and best tokens per second."""
    exit_layer = nn.Linear(options.width, options.width, bias=False).requires_grad_(False)
    stage = nn.Sequential(LlamaBlock(DEFAULT_CONFIG | get_model_config(options)), exit_layer)
    rows = torch.randn(options.sequence_count, options.sequence_length, options.width)
    durations: list[float] = []
    while len(durations) < 4 or sum(durations[1:]) < options.seconds:
        start = time.perf_counter()
        with torch.autocast("cpu", torch.bfloat16, enabled=precision == "bf16"):
            output = stage(rows.detach().requires_grad_())
        output.backward(rows.to(output.dtype))
        durations.append(time.perf_counter() - start)
    token_count = options.sequence_count * options.sequence_length
    return token_count / statistics.median(durations[1:]), token_count / min(durations)


def time_shapeshift(options: argparse.Namespace, precision: str) -> tuple[float, float]:
    """Returns the median and best tokens per second."""
    config_json = json.dumps(get_model_config(options) | {"training_precision": precision})
    command = [BENCHMARK_PATH, config_json, str(options.sequence_count), "1", "best", "1", str(options.seconds)]
    result = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    return result["median_tokens_per_second"], result["best_tokens_per_second"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = {"width": 128, "ffn-width": 352, "head-count": 4, "sequence-length": 128, "sequence-count": 1}
    for name, default in (defaults | {"repeat-count": 5, "core": max(os.sched_getaffinity(0))}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=1.0, help="duration of each measurement")
    options = parser.parse_args()
    subprocess.run(
        ["cargo", "build", "-q", "--release", "-p", "shapeshift-model", "--example", "time_passes"], check=True
    )
    os.sched_setaffinity(0, {options.core})
    torch.set_num_threads(1)

    results: dict[str, list[tuple[float, float]]] = {}
    for _ in range(options.repeat_count):
        for name, time_stack in (("PyTorch", time_pytorch), ("Shapeshift", time_shapeshift)):
            for precision in ("f32", "bf16"):
                results.setdefault(f"{name} {precision}", []).append(time_stack(options, precision))
    summaries = {
        name: (statistics.median(median for median, _ in runs), max(best for _, best in runs))
        for name, runs in results.items()
    }
    baseline_median, baseline_best = summaries["PyTorch f32"]
    print(f"PyTorch {torch.__version__}; tokens/s, and the ratio to PyTorch f32")
    for name, (median, best) in summaries.items():
        medians = ", ".join(f"{run_median:.0f}" for run_median, _ in results[name])
        print(
            f"{name:16} median {median:7.0f} ({median / baseline_median:.2f}x)"
            f"  best {best:7.0f} ({best / baseline_best:.2f}x)  medians of the runs: {medians}"
        )


if __name__ == "__main__":
    main()
