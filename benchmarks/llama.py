"""The model of docs/design/model.md in PyTorch. It uses none of the product's code.

`compute_logits` evaluates exported stages as a reference, and `LlamaBlock` is the trainable block of the speed baselines.
A `config` has the keys of the configuration file's `[model]` table.
"""

from functools import cache
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file
from torch import Tensor, nn
from torch.nn import functional

Config = dict[str, Any]
Weights = dict[str, Tensor]
DEFAULT_CONFIG: Config = {
    "width": 128,
    "ffn_width": 352,
    "head_count": 4,
    "sequence_length": 128,
    "vocabulary_size": 256,
    "rope_theta": 10_000.0,
    "norm_epsilon": 1e-5,
    "boundary_kind": "skip",
}


@cache
def compute_rope_tables(shape: torch.Size, theta: float, dtype: torch.dtype, device: torch.device) -> list[Tensor]:
    """Returns the cosines and the signed sines for a `shape` of [position, element]."""
    length, head_width = shape
    frequencies = theta ** (-torch.arange(0, head_width, 2, dtype=torch.float64) / head_width)
    angles = torch.outer(torch.arange(length), frequencies)
    tables = angles.cos().repeat(1, 2), torch.cat([-angles.sin(), angles.sin()], dim=-1)
    return [table.to(device, torch.promote_types(dtype, torch.float32)) for table in tables]


def apply_rope(heads: Tensor, config: Config) -> Tensor:
    """Rotates the two halves of each head of [sequence, head, position, element]."""
    cosines, signed_sines = compute_rope_tables(heads.shape[-2:], config["rope_theta"], heads.dtype, heads.device)
    return heads * cosines + heads.roll(heads.shape[-1] // 2, -1) * signed_sines


def normalize_rows(rows: Tensor, config: Config) -> Tensor:
    return functional.rms_norm(rows, rows.shape[-1:], eps=config["norm_epsilon"])


def project_rows(rows: Tensor, weights: Weights, prefix: str, *names: str) -> tuple[Tensor, ...]:
    """Multiplies `rows` by each matrix in `names`, in one product if `weights` has their concatenation."""
    if (fused_matrix := weights.get(prefix + "_".join(names))) is not None:
        return (rows @ fused_matrix).chunk(len(names), dim=-1)
    return tuple(rows @ weights[prefix + name] for name in names)


def compute_document_mask(sequences: Tensor, separator: int) -> Tensor:
    """Returns whether a query sees a key, as [sequence, 1, query, key]."""
    document_indices = (sequences == separator).cumsum(-1)
    return (document_indices[:, None, :, None] == document_indices[:, None, None, :]).tril()


def shift_rows(rows: Tensor, distance: int, mask: Tensor) -> Tensor:
    """Returns the rows of [sequence, head, position, element] from `distance` positions earlier in their documents."""
    return (mask.triu(-distance).tril(-distance)).to(rows.dtype) @ rows


def apply_block(
    residual: Tensor, weights: Weights, prefix: str, config: Config, mask: Tensor | None = None, is_entry: bool = False
) -> Tensor:
    head_width = config.get("head_width", config["width"] // config["head_count"])
    projections = project_rows(normalize_rows(residual, config), weights, prefix, "query", "key", "value")
    if config.get("qkv_bias"):
        biases = (weights[f"{prefix}{name}_bias"] for name in ["query", "key", "value"])
        projections = tuple(rows + bias for rows, bias in zip(projections, biases, strict=True))
    queries, keys, values = (torch.unflatten(rows, -1, (-1, head_width)).transpose(1, 2) for rows in projections)
    if config.get("qk_gain"):
        queries = normalize_rows(queries, config) * weights[prefix + "query_gain"]
        keys = normalize_rows(keys, config) * weights[prefix + "key_gain"]
    queries, keys = apply_rope(queries, config), apply_rope(keys, config)
    if config.get("key_shift") and mask is not None:
        keys = torch.where(
            torch.arange(head_width) % (head_width // 2) < head_width // 4, keys, shift_rows(keys, 1, mask)
        )
    if config.get("qk_norm"):
        queries, keys = normalize_rows(queries, config), normalize_rows(keys, config)
    is_grouped = keys.shape != queries.shape
    attention = functional.scaled_dot_product_attention(
        queries, keys, values, mask, is_causal=mask is None, enable_gqa=is_grouped
    )
    if is_entry:
        residual = residual @ weights["entry"]
    residual = residual + attention.transpose(1, 2).flatten(2) @ weights[prefix + "attention_output"]
    gate, up = project_rows(normalize_rows(residual, config), weights, prefix, "gate", "up")
    if weights[prefix + "down"].shape[1] < config["width"]:
        residual = residual @ weights["exit"]
    return residual + (functional.silu(gate) * up) @ weights[prefix + "down"]


def compute_logits(
    tokens: list[int], stages: list[Weights], config: Config, token_features: list[float] | None = None
) -> Tensor:
    """Returns one row for each of `tokens`, which are whole sequences or one shorter sequence."""
    sequences = torch.tensor(tokens).view(-1, min(len(tokens), config["sequence_length"]))
    mask = compute_document_mask(sequences, config.get("document_separator", -1))
    residual = stages[0]["embedding"][sequences]
    shifted_config, unshifted_config = config, config | {"key_shift": False, "token_shift_count": 0}
    for stage_index, weights in enumerate(stages):
        config = shifted_config if stage_index >= config.get("first_shifted_stage", 0) else unshifted_config
        has_skip_path = "entry" in weights and (config["boundary_kind"] == "skip" or "embedding" in weights)
        if "entry" in weights and not has_skip_path:
            residual = residual @ weights["entry"]
        if "token_entry" in weights:
            features = torch.tensor(token_features).double().view(*residual.shape[:2], -1)
            residual = residual + features @ weights["token_entry"]
        block_indices = sorted({int(name.split(".")[1]) for name in weights if name.startswith("blocks.")})
        if has_skip_path and "embedding" not in weights:
            distances = range(1, config.get("token_shift_count", 0) + 1)
            earlier_rows = [0.25 * shift_rows(residual[:, None], distance, mask)[:, 0] for distance in distances]
            residual = torch.cat([residual, *earlier_rows], dim=-1)
        for block_index in block_indices:
            is_entry = has_skip_path and block_index == block_indices[0]
            residual = apply_block(residual, weights, f"blocks.{block_index}.", config, mask, is_entry)
        if "exit" in weights and (not block_indices or residual.shape[-1] == config["width"]):
            residual = residual @ weights["exit"]
    return (normalize_rows(residual, config) @ stages[-1]["head"].T).flatten(0, 1)


def load_stage(path: Path) -> Weights:
    """Returns the matrices of an exported stage in f64."""
    return {name: tensor.double().requires_grad_() for name, tensor in load_file(path).items() if tensor.dim() == 2}


class LlamaBlock(nn.Module):
    """One randomly initialized block with fused projections, and as many key and value heads as query heads."""

    def __init__(self, config: Config) -> None:
        super().__init__()
        self.config = config
        width, ffn_width = config["width"], config["ffn_width"]
        shapes = {
            "query_key_value": (width, 3 * width),
            "attention_output": (width, width),
            "gate_up": (width, 2 * ffn_width),
            "down": (ffn_width, width),
        }
        for name, shape in shapes.items():
            self.register_parameter(name, nn.Parameter(nn.Linear(*shape, bias=False).weight.detach().T))

    def forward(self, residual: Tensor) -> Tensor:
        return apply_block(residual, dict(self.named_parameters()), "", self.config)
