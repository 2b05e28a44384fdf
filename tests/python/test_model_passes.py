"""Compares the hand-written passes with an independent f64 PyTorch implementation on exported stages."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
import torch
from safetensors.torch import load_file
from torch import Tensor
from torch.nn import functional

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BASE_CONFIG: dict[str, Any] = {
    "stage_count": 3,
    "width": 128,
    "ffn_width": 352,
    "head_count": 4,
    "sequence_length": 128,
    "vocabulary_size": 256,
    "rope_theta": 10_000.0,
    "norm_epsilon": 1e-5,
    "boundary_kind": "skip",
}
SHAPES: dict[str, dict[str, Any]] = {
    "default": {},
    "ragged_grouped_query": {
        "block_count": 5,
        "width": 108,
        "ffn_width": 203,
        "head_count": 6,
        "key_value_head_count": 2,
        "sequence_length": 37,
        "vocabulary_size": 301,
        "rope_theta": 500.0,
    },
    "fused_grouped_query": {
        "block_count": 4,
        "width": 192,
        "head_count": 6,
        "key_value_head_count": 2,
        "ffn_width": 96,
    },
    "fused_wide_heads": {
        "width": 192,
        "head_count": 2,
        "sequence_length": 96,
        "boundary_width": 40,
        "boundary_kind": "trained",
    },
    "trained_boundary": {"boundary_width": 21, "sequence_length": 48, "boundary_kind": "trained"},
    "skip_boundary": {"stage_count": 4, "block_count": 6, "boundary_width": 21, "sequence_length": 64},
    "skip_boundary_without_blocks": {"stage_count": 5, "block_count": 2, "boundary_width": 21, "sequence_length": 8},
    "token_features": {"block_count": 4, "boundary_width": 21, "boundary_kind": "token_features"},
    "stages_without_blocks": {"stage_count": 5, "block_count": 2, "width": 8, "head_count": 2, "sequence_length": 4},
    "single_stage": {"stage_count": 1, "width": 96, "head_count": 1, "ffn_width": 1100, "sequence_length": 70},
}
# The largest error relative to a tensor's norm. A bf16 operand has 8 significant bits.
TOLERANCES = {"f32": 1e-5, "bf16": 2e-2}


def rotate_heads(heads: Tensor, theta: float) -> Tensor:
    """Applies RoPE to [sequence, head, position, element] as a complex product of each head's two halves."""
    length, head_width = heads.shape[-2:]
    frequencies = theta ** (-torch.arange(0, head_width, 2, dtype=torch.float64) / head_width)
    real, imaginary = heads.chunk(2, dim=-1)
    rotated = torch.complex(real, imaginary) * torch.exp(1j * torch.outer(torch.arange(length), frequencies))
    return torch.cat([rotated.real, rotated.imag], dim=-1)


def normalize_rows(rows: Tensor, config: dict[str, Any]) -> Tensor:
    return functional.rms_norm(rows, rows.shape[-1:], eps=config["norm_epsilon"])


def apply_block(residual: Tensor, weights: dict[str, Tensor], prefix: str, config: dict[str, Any]) -> Tensor:
    head_width = config["width"] // config["head_count"]
    normalized = normalize_rows(residual, config)
    queries, keys, values = (
        torch.unflatten(normalized @ weights[prefix + name], -1, (-1, head_width)).transpose(1, 2)
        for name in ("query", "key", "value")
    )
    queries, keys = rotate_heads(queries, config["rope_theta"]), rotate_heads(keys, config["rope_theta"])
    attention = functional.scaled_dot_product_attention(queries, keys, values, is_causal=True, enable_gqa=True)
    if residual.shape[-1] < config["width"]:
        residual = residual @ weights["entry"]
    residual = residual + attention.transpose(1, 2).flatten(2) @ weights[prefix + "attention_output"]
    normalized = normalize_rows(residual, config)
    hidden = functional.silu(normalized @ weights[prefix + "gate"]) * (normalized @ weights[prefix + "up"])
    if weights[prefix + "down"].shape[1] < config["width"]:
        residual = residual @ weights["exit"]
    return residual + hidden @ weights[prefix + "down"]


def compute_logits(results: dict[str, Any], stages: list[dict[str, Tensor]], config: dict[str, Any]) -> Tensor:
    residual = stages[0]["embedding"][torch.tensor(results["tokens"]).view(-1, config["sequence_length"])]
    for weights in stages:
        if "entry" in weights and config["boundary_kind"] != "skip":
            residual = residual @ weights["entry"]
        if "token_entry" in weights:
            features = torch.tensor(results["token_features"]).double().view(*residual.shape[:2], -1)
            residual = residual + features @ weights["token_entry"]
        block_indices = sorted({int(name.split(".")[1]) for name in weights if name.startswith("blocks.")})
        for block_index in block_indices:
            residual = apply_block(residual, weights, f"blocks.{block_index}.", config)
        if "exit" in weights and (not block_indices or residual.shape[-1] == config["width"]):
            residual = residual @ weights["exit"]
    return (normalize_rows(residual, config) @ stages[-1]["head"].T).flatten(0, 1)


def load_stage(path: Path) -> dict[str, Tensor]:
    return {name: tensor.double().requires_grad_() for name, tensor in load_file(path).items() if tensor.dim() == 2}


def compute_relative_error(actual: list[float], expected: Tensor) -> float:
    return float(torch.dist(torch.tensor(actual, dtype=torch.float64), expected.flatten()) / expected.norm())


@pytest.mark.parametrize("precision", TOLERANCES)
@pytest.mark.parametrize("shape", SHAPES)
def test_logits_and_gradients_match_pytorch(shape: str, precision: str, tmp_path: Path) -> None:
    torch.set_num_threads(1)
    config: dict[str, Any] = BASE_CONFIG | SHAPES[shape] | {"training_precision": precision}
    command = ["cargo", "run", "--quiet", "--package", "shapeshift-model", "--example", "export_passes", "--"]
    subprocess.run([*command, json.dumps(config), str(tmp_path)], cwd=REPOSITORY_ROOT, check=True)
    results = json.loads((tmp_path / "results.json").read_text())
    stages = [load_stage(tmp_path / f"stage_{index}.safetensors") for index in range(config["stage_count"])]

    logits = compute_logits(results, stages, config)
    loss = functional.cross_entropy(logits, torch.tensor(results["targets"]))
    # Logits come from `evaluate`, which is f32 in either training precision.
    assert compute_relative_error(results["logits"], logits.detach()) < TOLERANCES["f32"]
    assert results["loss"] == pytest.approx(loss.item(), rel=TOLERANCES[precision] / 100, abs=1e-6)
    torch.autograd.backward(loss)
    frozen_names = set() if config["boundary_kind"] == "trained" else {"entry", "token_entry", "exit"}
    for weights, gradients in zip(stages, results["gradients"], strict=True):
        assert set(gradients) == set(weights) - frozen_names
        for name, gradient in gradients.items():
            expected = weights[name].grad
            assert expected is not None
            assert compute_relative_error(gradient, expected) < TOLERANCES[precision], name
