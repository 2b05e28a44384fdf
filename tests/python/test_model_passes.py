"""Compares the hand-written passes with an independent f64 PyTorch implementation on exported stages."""

import json
import random
import subprocess
from itertools import product
from pathlib import Path
from typing import Any

import pytest
import torch
from llama import DEFAULT_CONFIG, compute_logits, load_stage
from torch import Tensor
from torch.nn import functional

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BASE_CONFIG = DEFAULT_CONFIG | {"stage_count": 3}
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
    "wide_queries": {"head_width": 64, "key_value_head_count": 2, "sequence_length": 32},
    "narrow_queries": {"head_count": 3, "head_width": 10, "boundary_width": 21, "sequence_length": 16},
    "trained_boundary": {"boundary_width": 21, "sequence_length": 48, "boundary_kind": "trained"},
    "skip_boundary": {"stage_count": 4, "block_count": 6, "boundary_width": 21, "sequence_length": 64},
    "skip_boundary_without_blocks": {"stage_count": 5, "block_count": 2, "boundary_width": 21, "sequence_length": 8},
    "narrow_embedding": {"embedding_width": 50, "sequence_length": 32},
    "narrow_embedding_and_boundary": {"block_count": 6, "embedding_width": 50, "boundary_width": 21},
    "token_features": {"block_count": 4, "boundary_width": 21, "boundary_kind": "token_features"},
    "qkv_bias": {"qkv_bias": True, "key_value_head_count": 2, "block_count": 5},
    "qk_gain": {"qk_gain": True, "key_value_head_count": 2, "head_width": 20, "block_count": 5},
    "qk_gain_after_bias": {"qk_gain": True, "qkv_bias": True, "boundary_width": 21, "boundary_kind": "trained"},
    "qk_norm": {"qk_norm": True, "key_value_head_count": 2},
    # With 7 distinct tokens, `export_passes` has 3 separators in a row in every 21 tokens.
    "documents": {"document_separator": 0, "vocabulary_size": 7, "key_value_head_count": 2},
    "documents_with_token_features": {
        "document_separator": 7,
        "vocabulary_size": 29,
        "boundary_width": 21,
        "boundary_kind": "token_features",
        "qk_norm": True,
    },
    "key_shift": {"key_shift": True, "head_count": 6, "key_value_head_count": 2, "head_width": 10},
    "token_shift_to_full_width": {"token_shift_count": 3, "boundary_width": 32, "embedding_width": 50},
    "token_shift_without_blocks": {"stage_count": 5, "block_count": 2, "token_shift_count": 1, "boundary_width": 21},
    "unshifted_leading_stages": {
        "stage_count": 4,
        "key_shift": True,
        "token_shift_count": 2,
        "first_shifted_stage": 2,
        "boundary_width": 21,
    },
    "shifts_in_documents": {
        "block_count": 5,
        "key_shift": True,
        "qk_norm": True,
        "token_shift_count": 2,
        "boundary_width": 21,
        "embedding_width": 30,
        "document_separator": 0,
        "vocabulary_size": 7,
    },
    "stages_without_blocks": {"stage_count": 5, "block_count": 2, "width": 8, "head_count": 2, "sequence_length": 4},
    "single_stage": {"stage_count": 1, "width": 96, "head_count": 1, "ffn_width": 1100, "sequence_length": 70},
}


def draw_shape(seed: int) -> dict[str, Any]:
    """Returns a random valid combination of the model's options. `seed` cycles through the boundaries and the masks."""
    generator = random.Random(seed)
    stage_count, boundary_kind = generator.randint(2, 4), [None, "skip", "token_features", "trained"][seed % 4]
    shape: dict[str, Any] = {
        "stage_count": stage_count,
        "block_count": generator.randint(1, 2 * stage_count),
        "width": 64,
        "ffn_width": generator.choice([40, 96]),
        "key_value_head_count": generator.choice([1, 2, 4]),
        "head_width": generator.choice([12, 16]),
        "sequence_length": generator.choice([16, 37]),
        "vocabulary_size": generator.choice([7, 29]),
        "first_shifted_stage": generator.randrange(stage_count),
    }
    shape |= {name: generator.random() < 0.5 for name in ["qk_norm", "qkv_bias", "qk_gain", "key_shift"]}
    if boundary_kind:
        shape |= {"boundary_width": 21, "boundary_kind": boundary_kind}
    if boundary_kind == "skip":
        shape["token_shift_count"] = generator.randrange(3)
    if boundary_kind != "trained" and shape["block_count"] >= stage_count and generator.random() < 0.5:
        shape["embedding_width"] = 30
    if seed % 3:
        shape["document_separator"] = generator.randrange(2)
    return shape


RANDOM_SHAPES = {f"random_{seed}": draw_shape(seed) for seed in range(36)}
# The largest error relative to a tensor's norm. A bf16 operand has 8 significant bits.
TOLERANCES = {"f32": 1e-5, "bf16": 2e-2}


def compute_relative_error(actual: list[float], expected: Tensor) -> float:
    return float(torch.dist(torch.tensor(actual, dtype=torch.float64), expected.flatten()) / expected.norm())


@pytest.mark.parametrize(("shape", "precision"), [*product(SHAPES, TOLERANCES), *product(RANDOM_SHAPES, ["f32"])])
def test_logits_and_gradients_match_pytorch(shape: str, precision: str, tmp_path: Path) -> None:
    torch.set_num_threads(1)
    config: dict[str, Any] = BASE_CONFIG | (SHAPES | RANDOM_SHAPES)[shape] | {"training_precision": precision}
    command = ["cargo", "run", "--quiet", "--package", "shapeshift-model", "--example", "export_passes", "--"]
    subprocess.run([*command, json.dumps(config), str(tmp_path)], cwd=REPOSITORY_ROOT, check=True)
    results = json.loads((tmp_path / "results.json").read_text())
    stages = [load_stage(tmp_path / f"stage_{index}.safetensors") for index in range(config["stage_count"])]

    logits = compute_logits(results["tokens"], stages, config, results.get("token_features"))
    loss = functional.cross_entropy(logits, torch.tensor(results["targets"]))
    # Logits come from `evaluate`, which is f32 in either training precision.
    assert compute_relative_error(results["logits"], logits.detach()) < TOLERANCES["f32"]
    assert results["loss"] == pytest.approx(loss.item(), rel=TOLERANCES[precision] / 100, abs=1e-6)
    torch.autograd.backward(loss)
    frozen_names = set() if config["boundary_kind"] == "trained" else {"entry", "token_entry", "exit"}
    for weights, gradients in zip(stages, results["gradients"], strict=True):
        assert set(gradients) == {name for name in weights if not name.endswith(("_bias", "_gain"))} - frozen_names
        for name, gradient in gradients.items():
            expected = weights[name].grad
            assert expected is not None
            assert compute_relative_error(gradient, expected) < TOLERANCES[precision], name
