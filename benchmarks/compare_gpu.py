"""Times one block of the 8B model in compiled PyTorch and in Shapeshift, alternately on the same GPU, and then
compares Shapeshift's passes, update, fold and inference with the CPU's. Run from the repository root:

    python benchmarks/compare_gpu.py [--gpu-index 0 1]

Both sides run one sequence forward and backward, and add the weight gradients to a sum. PyTorch has bf16 weights and
sums, fused projections and the faster of its attention kernels. Shapeshift's sums are f32.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

WIDTH, FFN_WIDTH, KEY_VALUE_WIDTH, HEAD_WIDTH, SEQUENCE_LENGTH = 4096, 14336, 1024, 128, 4096
OPERATION_COUNT = 6 * SEQUENCE_LENGTH * WIDTH * (2 * WIDTH + 2 * KEY_VALUE_WIDTH + 3 * FFN_WIDTH + SEQUENCE_LENGTH)
MEASUREMENT_SECONDS = 0.5


def rotate_heads(heads: Tensor, cosines: Tensor, sines: Tensor) -> Tensor:
    low, high = heads.chunk(2, dim=-1)
    return torch.cat([low * cosines - high * sines, high * cosines + low * sines], dim=-1).bfloat16()


def apply_block(residual: Tensor, matrices: list[Tensor], cosines: Tensor, sines: Tensor) -> Tensor:
    projections = functional.rms_norm(residual, [WIDTH], eps=1e-5).bfloat16() @ matrices[0]
    parts = torch.split(projections, [WIDTH, KEY_VALUE_WIDTH, KEY_VALUE_WIDTH], dim=-1)
    queries, keys, values = (torch.unflatten(part, -1, (-1, HEAD_WIDTH)).transpose(1, 2) for part in parts)
    queries, keys = (rotate_heads(heads, cosines, sines) for heads in (queries, keys))
    attention = functional.scaled_dot_product_attention(queries, keys, values, is_causal=True, enable_gqa=True)
    residual = residual + attention.transpose(1, 2).flatten(2) @ matrices[1]
    gate, up = (functional.rms_norm(residual, [WIDTH], eps=1e-5).bfloat16() @ matrices[2]).chunk(2, dim=-1)
    return residual + (functional.silu(gate) * up) @ matrices[3]


def compile_passes(attention_kernel: SDPBackend) -> Callable[[], None]:
    shapes = [(WIDTH, WIDTH + 2 * KEY_VALUE_WIDTH), (WIDTH, WIDTH), (WIDTH, 2 * FFN_WIDTH), (FFN_WIDTH, WIDTH)]
    with torch.device("cuda"):
        matrices: list[Tensor] = [nn.Parameter((torch.randn(shape) / shape[0] ** 0.5).bfloat16()) for shape in shapes]
        rows = torch.randn(1, SEQUENCE_LENGTH, WIDTH)
        angles = torch.outer(torch.arange(SEQUENCE_LENGTH), 1e4 ** (-torch.arange(0, HEAD_WIDTH, 2) / HEAD_WIDTH))
    cosines, sines = angles.cos(), angles.sin()

    @torch.compile(fullgraph=True)
    def run_forward(residual: Tensor) -> Tensor:
        with sdpa_kernel(attention_kernel):
            return apply_block(residual, matrices, cosines, sines)

    def run_passes() -> None:
        torch.autograd.backward(run_forward(rows.detach().requires_grad_()), rows)
        torch.cuda.synchronize()

    return run_passes


def time_passes(run_passes: Callable[[], None]) -> float:
    run_passes()
    start_time, pass_count = time.perf_counter(), 0
    while time.perf_counter() - start_time < MEASUREMENT_SECONDS:
        run_passes()
        pass_count += 1
    return (time.perf_counter() - start_time) / pass_count


def run_shapeshift(program: str | None, gpu_index: int, mode: str) -> Any:
    """Offers Shapeshift the NVRTC and cuBLAS that PyTorch has installed."""
    command = [program] if program else ["cargo", "run", "--release", "--example", "time_stage", "--"]
    directories = [*map(str, Path(torch.__file__).parents[1].glob("nvidia/*/lib")), os.getenv("LD_LIBRARY_PATH")]
    environment = os.environ | {"LD_LIBRARY_PATH": os.pathsep.join(filter(None, directories))}
    return json.loads(subprocess.check_output([*command, str(gpu_index), mode], env=environment))


def print_speed(name: str, seconds: float) -> None:
    print(f"{name}: {1e3 * seconds:.2f} ms, {OPERATION_COUNT / seconds / 1e12:.0f} TFLOP/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gpu-index", type=int, nargs="+", default=[0], help="indices from `shapeshift devices`")
    parser.add_argument("--program", help="a build of the example time_stage, for a machine without Cargo")
    options = parser.parse_args()
    kernels = (SDPBackend.FLASH_ATTENTION, SDPBackend.CUDNN_ATTENTION)
    variants = {kernel.name: compile_passes(kernel) for kernel in kernels}
    for _ in range(3):
        for name, run_passes in variants.items():
            print_speed(f"PyTorch {torch.__version__} with {name}", time_passes(run_passes))
        for gpu_index in options.gpu_index:
            report = run_shapeshift(options.program, gpu_index, "block")
            print_speed(f"Shapeshift on {report['device']['name']} with {report['device']['api']}", report["seconds"])
            print("   ", *(f"{name} {1e3 * seconds:.2f}" for name, seconds in report["kernel_seconds"].items()))
    for gpu_index in options.gpu_index:
        report = run_shapeshift(options.program, gpu_index, "stage")
        print(json.dumps(report), flush=True)
        if not (report["has_equal_digest"] and report["has_equal_inference"]):
            raise SystemExit(f"GPU {gpu_index} does not have the CPU's bits")


if __name__ == "__main__":
    main()
