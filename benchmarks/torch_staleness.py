"""Trains the model of `configs/peer.toml` and `configs/dorado.toml` in PyTorch, with a cluster's stale weights.

It repeats `shapeshift reference --emulate-cluster` with whole batches, for a GPU, but has only been run on a CPU.
The initial weights, the data order and the validation tokens differ, and the reduction is rounded only once.
Each run is a comma-separated list of `Settings`, such as `steps_in_flight=2,extrapolation_gain=0.7`.
"""

import argparse
import dataclasses
import gzip
import json
import math
import time
from collections.abc import Callable
from pathlib import Path

import torch
from torch import Tensor
from torch.nn import functional

WIDTH, FFN_WIDTH, HEAD_COUNT, SEQUENCE_LENGTH, VOCABULARY_SIZE = 128, 352, 4, 128, 256
HEAD_WIDTH = WIDTH // HEAD_COUNT
# Query, key, value, attention output, gate, up and down.
SHAPES = [(WIDTH, WIDTH)] * 4 + [(WIDTH, FFN_WIDTH)] * 2 + [(FFN_WIDTH, WIDTH)]
SIZES = [row_count * column_count for row_count, column_count in SHAPES]
VALIDATION_SEQUENCE_COUNT = 2048
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


@dataclasses.dataclass
class Settings:
    """The names and defaults are those of a configuration file for 1,000 steps."""

    seed: int = 1
    stage_count: int = 32
    steps: int = 1000
    batch_tokens: int = 131072
    steps_in_flight: int = 1
    stale_stage_fraction: float = 0.53
    muon_learning_rate: float = 0.03
    embedding_learning_rate: float = 0.05
    head_learning_rate: float = 1.0
    muon_momentum: float = 0.92
    weight_decay: float = 0.05
    adam_beta1: float = 0.9
    adam_beta2: float = 0.95
    warmup_fraction: float = 0.05
    decay_fraction: float = 0.8
    stale_gradient_weight: float = 4.0
    extrapolation_gain: float = 0.0


def round_rows(rows: Tensor) -> Tensor:
    scales = rows.abs().amax(-1, keepdim=True).clamp_min(1e-30) / 127
    return (rows / scales).round() * scales


class Link(torch.autograd.Function):
    """The 8-bit codec of activations and their gradients."""

    @staticmethod
    def forward(context: object, rows: Tensor) -> Tensor:
        return round_rows(rows)

    @staticmethod
    def backward(context: object, *gradients: Tensor) -> Tensor:
        return round_rows(gradients[0])


def normalize_rows(rows: Tensor) -> Tensor:
    return (rows * torch.rsqrt(rows.square().mean(-1, keepdim=True) + 1e-5)).bfloat16()


def apply_block(residual: Tensor, weights: Tensor, rotations: Tensor, has_codec: bool) -> Tensor:
    matrices = [
        values.view(shape) for values, shape in zip(torch.split(weights.bfloat16(), SIZES), SHAPES, strict=True)
    ]
    if has_codec:
        residual = Link.apply(residual)  # type: ignore[no-untyped-call]
    projections = normalize_rows(residual) @ torch.cat(matrices[:3], 1)
    queries, keys, values = torch.unflatten(projections, -1, (3, HEAD_COUNT, HEAD_WIDTH)).unbind(2)

    def rotate_heads(heads: Tensor) -> Tensor:
        (first, second), (cosines, sines) = heads.chunk(2, -1), rotations
        return torch.cat([first * cosines - second * sines, second * cosines + first * sines], -1).bfloat16()

    queries, keys, values = (heads.transpose(1, 2) for heads in (rotate_heads(queries), rotate_heads(keys), values))
    attended = functional.scaled_dot_product_attention(queries, keys, values, is_causal=True)
    residual = residual + attended.transpose(1, 2).flatten(2) @ matrices[3]
    gate, up = (normalize_rows(residual) @ torch.cat(matrices[4:6], 1)).chunk(2, -1)
    return residual + (functional.silu(gate) * up) @ matrices[6]


def compute_loss(weights: list[Tensor], sequences: Tensor, block: Callable[..., Tensor], has_codec: bool) -> Tensor:
    embedding, blocks, head = weights
    frequencies = 10_000.0 ** (-torch.arange(0, HEAD_WIDTH, 2, device=DEVICE) / HEAD_WIDTH)
    angles = torch.arange(SEQUENCE_LENGTH, device=DEVICE)[:, None, None] * frequencies
    rotations = torch.stack([angles.cos(), angles.sin()])
    residual = functional.embedding(sequences[:, :-1], embedding)
    for block_weights in blocks.unbind():
        residual = block(residual, block_weights, rotations, has_codec)
    logits = normalize_rows(residual) @ head.bfloat16().T
    return functional.cross_entropy(logits.float().flatten(0, 1), sequences[:, 1:].flatten())


def initialize_weights(stage_count: int) -> list[Tensor]:
    scales = [1.0, 1.0, 1.0, 0.1 / math.sqrt(2 * stage_count), 1.0, 1.0, 0.1 / math.sqrt(2 * stage_count)]
    blocks = [
        torch.randn(stage_count, row_count * column_count) * scale / math.sqrt(row_count)
        for (row_count, column_count), scale in zip(SHAPES, scales, strict=True)
    ]
    embedding, head = torch.randn(2, VOCABULARY_SIZE, WIDTH)
    return [values.to(DEVICE) for values in (embedding, torch.cat(blocks, 1), head / WIDTH)]


def clip_gradients(gradients: Tensor) -> Tensor:
    """Limits the norm of each row, which is one matrix, to 1."""
    return gradients / gradients.square().sum(-1, keepdim=True).sqrt().clamp_min(1.0)


def compute_muon_update(directions: Tensor) -> Tensor:
    """Returns the update of all blocks at a learning rate of 1."""
    matrices = [part.reshape(-1, *shape) for part, shape in zip(torch.split(directions, SIZES, 1), SHAPES, strict=True)]
    matrices = [functional.normalize(matrix, dim=(1, 2), eps=1e-30) for matrix in matrices]  # type: ignore[arg-type]
    matrices[-1] = matrices[-1].mT
    grams = torch.stack([matrix @ matrix.mT for matrix in matrices])
    norms, identity = torch.linalg.matrix_norm(grams, keepdim=True), torch.eye(WIDTH, device=DEVICE)
    preconditioners = 0.3 * identity
    for weight, shift in [(0.007, 1.4e-5), (0.14, 0.006)]:
        preconditioners = preconditioners + weight * torch.linalg.inv_ex(grams / norms + shift * identity).inverse
    updates = [left @ right for left, right in zip(preconditioners / norms.sqrt(), matrices, strict=True)]
    updates[-1] = updates[-1].mT
    scales = [math.sqrt(max(shape) / shape[0]) for shape in SHAPES]
    return torch.cat([update.flatten(1) * scale for update, scale in zip(updates, scales, strict=True)], 1)


def train_model(settings: Settings, sequences: Tensor, block: Callable[..., Tensor]) -> dict[str, object]:
    """Returns the validation loss, and the mean training loss of each tenth of the run."""
    torch.manual_seed(settings.seed)
    validation, training = sequences[:VALIDATION_SEQUENCE_COUNT], sequences[VALIDATION_SEQUENCE_COUNT:]
    batch_length, depth = settings.batch_tokens // SEQUENCE_LENGTH, settings.steps_in_flight
    pass_count = settings.steps * batch_length // len(training) + 1
    order = torch.cat([torch.randperm(len(training)) for _ in range(pass_count)]).to(DEVICE)
    stages = torch.arange(settings.stage_count, device=DEVICE)
    stale_count = math.ceil(settings.stale_stage_fraction * settings.stage_count)
    lags = (depth - 1 - depth * stages // (2 * stale_count)).clamp_min(0)
    gradient_weights = torch.where((stages < stale_count) & (depth > 1), settings.stale_gradient_weight, 1.0)[:, None]
    weights = initialize_weights(settings.stage_count)
    # The newest version is first.
    histories = [values.expand(depth + 1, -1, -1) for values in weights]
    row_lags = [lags[0].expand(VOCABULARY_SIZE), lags, lags[-1].expand(VOCABULARY_SIZE)]
    momenta, second_moments = [torch.zeros_like(values) for values in weights], torch.zeros(3, 1, 1, device=DEVICE)
    moments, losses = list(second_moments), []
    for step in range(1, settings.steps + 1):
        pass_weights = []
        for history, lag in zip(histories, row_lags, strict=True):
            rows = torch.arange(len(lag), device=DEVICE)
            source, previous = history[lag, rows], history[lag + 1, rows]
            pass_weights.append(source + settings.extrapolation_gain * lag[:, None] * (source - previous))
        batch = training[order[(step - 1) * batch_length : step * batch_length]].long()
        loss = compute_loss([values.requires_grad_() for values in pass_weights], batch, block, depth > 1)
        gradients = list(torch.autograd.grad(loss, pass_weights))
        losses.append(loss.detach())
        if depth > 1:
            gradients = [round_rows(values.reshape(-1, 64)).view(values.shape) for values in gradients]
        warmup, decay = (share * settings.steps for share in (settings.warmup_fraction, settings.decay_fraction))
        rate_scale = min(step / warmup, (settings.steps + 1 - step) / decay, 1.0)

        gradient = torch.cat([clip_gradients(part) for part in torch.split(gradients[1], SIZES, 1)], 1)
        momenta[1] = settings.muon_momentum * momenta[1] + gradient
        update = compute_muon_update(gradient_weights * gradient + settings.muon_momentum * momenta[1])
        rate = settings.muon_learning_rate * rate_scale
        weights[1] = (1 - rate * settings.weight_decay) * weights[1] - rate * update
        for index, rate in [(0, settings.embedding_learning_rate), (2, settings.head_learning_rate / WIDTH)]:
            gradient = clip_gradients(gradients[index].flatten()).view(VOCABULARY_SIZE, WIDTH)
            momenta[index] = torch.lerp(gradient, momenta[index], settings.adam_beta1)
            moments[index] = torch.lerp(gradient.square().mean(1, keepdim=True), moments[index], settings.adam_beta2)
            deviations = (moments[index] / (1 - settings.adam_beta2**step)).sqrt() + 1e-10
            step_size = rate * rate_scale / (1 - settings.adam_beta1**step)
            weights[index] = weights[index] - step_size * momenta[index] / deviations
        histories = [torch.cat([new[None], old[:-1]]) for new, old in zip(weights, histories, strict=True)]
    with torch.no_grad():
        validation_loss = compute_loss(weights, validation.long(), apply_block, False).item()
    curve = [round(part.mean().item(), 4) for part in torch.stack(losses).chunk(10)]
    return {"validation_loss": round(validation_loss, 4), "loss_curve": curve}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="a gzip file, such as gcide.dict.dz")
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--eager", action="store_true", help="do not use torch.compile")
    arguments = parser.parse_args()
    tokens = torch.frombuffer(bytearray(gzip.decompress(arguments.corpus.read_bytes())), dtype=torch.uint8)
    sequences = tokens.unfold(0, SEQUENCE_LENGTH + 1, SEQUENCE_LENGTH)
    sequences = sequences[torch.randperm(len(sequences), generator=torch.Generator().manual_seed(0))].to(DEVICE)
    block = apply_block if arguments.eager else torch.compile(apply_block, dynamic=False)
    for run in arguments.runs:
        values = {name: json.loads(value) for name, value in (item.split("=") for item in run.split(","))}
        start_time = time.monotonic()
        result = train_model(Settings(**values), sequences, block)
        print(json.dumps({"run": run, "seconds": round(time.monotonic() - start_time), **result}), flush=True)


if __name__ == "__main__":
    main()
