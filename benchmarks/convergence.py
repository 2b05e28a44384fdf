"""Emulate cluster training in one PyTorch process, to compare optimizer and codec designs on a GPU.

Each argument is one run: comma-separated overrides of `Settings`, such as `activation_bits=6,seed=1`.
The Rust example `convergence` confirms the chosen settings on the production code.
"""

import argparse
import dataclasses
import math
import time
from collections import deque
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

SEQUENCE_LENGTH = 128
VOCABULARY_SIZE = 256
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


@dataclasses.dataclass
class Settings:
    """One run. The defaults are the `peer` shape, uncompressed."""

    seed: int = 0
    stages: int = 32
    width: int = 128
    ffn_width: int = 352
    heads: int = 4
    boundary_width: int = 0  # 0 is a full-width boundary.
    batch_tokens: int = 32768
    steps: int = 100
    muon_rate: float = 0.04
    embedding_rate: float = 0.15
    head_rate: float = 0.008  # At width 128; scaled by 128 / width.
    boundary_rate: float = 0.25  # Relative to muon_rate.
    momentum: float = 0.8
    weight_decay: float = 0.05
    warmup: float = 0.05
    decay: float = 0.6
    max_norm: float = 1.0
    output_scale: float = 1.0  # Initial deviation of output matrices, relative to the default.
    iterations: int = 5
    lower_bound: float = 0.0  # Above 0: minimax Newton-Schulz coefficients for singular values in [lower_bound, 1].
    fused: int = 0  # 1: orthogonalize query, key and value together, and gate and up together.
    chunk_rows: int = 0  # Above 0: orthogonalize groups of this many rows separately.
    bf16_momentum: int = 1
    activation_bits: int = 32
    gradient_bits: int = 32
    reduction_bits: int = 32
    replicas: int = 4
    remove_mean: int = 0
    staleness: int = 0  # Steps at stage 0, falling linearly to 0 at the last stage.


def quantize(values: Tensor, bits: Tensor) -> Tensor:
    """Round each row to `bits` bits with one scale; 32 bits leave it unchanged."""
    scale = values.abs().amax(-1, keepdim=True).clamp_min(1e-30) / (2 ** (bits - 1) - 1)
    return torch.where(bits >= 32, values, (values / scale).round() * scale)


@torch.compile(dynamic=False)
def transmit(values: Tensor, bits: Tensor, remove_mean: Tensor) -> Tensor:
    """Emulate the boundary codec on sequences of rows."""
    mean = values.mean(1, keepdim=True) * remove_mean
    return quantize(values - mean, bits) + mean


class Link(torch.autograd.Function):
    """Quantize activations in the forward pass and their gradients in the backward pass."""

    @staticmethod
    def forward(context: Any, values: Tensor, codec: Tensor) -> Tensor:
        context.codec = codec
        return transmit(values.detach(), codec[0], codec[2])

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None]:
        return transmit(gradients[0].contiguous(), context.codec[1], context.codec[3]), None


def normalize(values: Tensor) -> Tensor:
    """Apply RMSNorm without gain."""
    return functional.rms_norm(values, values.shape[-1:], eps=1e-5)


@torch.compile(dynamic=False)
def run_block(residual: Tensor, weights: list[Tensor], cosine: Tensor, sine: Tensor) -> Tensor:
    """Apply one decoder block. Every matrix has the residual dimension last."""
    with torch.autocast(DEVICE, torch.bfloat16):
        projected = normalize(residual) @ torch.cat(weights[:3]).T
        heads = projected.view(len(residual), SEQUENCE_LENGTH, 3, -1, 2 * cosine.shape[-1]).permute(2, 0, 3, 1, 4)
        first, second = heads[:2].chunk(2, -1)
        query, key = torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1).bfloat16()
        attended = functional.scaled_dot_product_attention(query, key, heads[2], is_causal=True)
        residual = residual + attended.transpose(1, 2).flatten(2) @ weights[3]
        gate, up = (normalize(residual) @ torch.cat(weights[4:6]).T).chunk(2, -1)
        return residual + (functional.silu(gate) * up) @ weights[6]


def compute_coefficients(settings: Settings) -> list[tuple[float, ...]]:
    """Return each iteration's odd quintic: Muon's constant one, or the minimax fit on the current interval."""
    if settings.lower_bound == 0:
        return [(3.4445, -4.775, 2.0315)] * settings.iterations
    low, high, coefficients = settings.lower_bound, 1.0, []
    for _ in range(settings.iterations):
        start, high = max(low, 0.03 * high), high * 1.01
        inner = [0.75 * start + 0.25 * high, 0.25 * start + 0.75 * high]
        for _ in range(20):
            system = [[x, x**3, x**5, (-1) ** index] for index, x in enumerate([start, *inner, high])]
            a, b, c, error = torch.linalg.inv(torch.tensor(system, dtype=torch.float64)).sum(1).tolist()
            root = math.sqrt(9 * b * b - 20 * a * c)
            inner = [math.sqrt((-3 * b + sign * root) / (10 * c)) for sign in (-1, 1)]
        low, high = a * low + b * low**3 + c * low**5, 1 + error
        coefficients.append((a, b, c))
    return coefficients


def orthogonalize(matrices: Tensor, coefficients: list[tuple[float, ...]], is_minimax: bool) -> Tensor:
    """Run Newton-Schulz iterations on a batch of matrices."""
    if matrices.shape[-2] > matrices.shape[-1]:
        return orthogonalize(matrices.mT, coefficients, is_minimax).mT
    matrices = matrices / (matrices.norm(dim=(-2, -1), keepdim=True) + 1e-30)
    if is_minimax:
        matrices = matrices / ((matrices @ matrices.mT).norm(dim=(-2, -1), keepdim=True).sqrt() + 1e-30)
    for a, b, c in coefficients:
        gram = matrices @ matrices.mT
        matrices = a * matrices + (b * gram + c * gram @ gram) @ matrices
    return matrices


def emulate_reduction(gradient: Tensor, settings: Settings) -> Tensor:
    """Add the noise of reduce-scatter, taking the contributions as uncorrelated, then quantize for all-gather."""
    if settings.reduction_bits == 32:
        return gradient
    blocks = gradient.reshape(-1, 64)
    step = blocks.abs().amax(-1, keepdim=True) / (2 ** (settings.reduction_bits - 1) - 1)
    noisy = blocks + (torch.rand_like(blocks) - 0.5) * step * (settings.replicas > 1)
    return quantize(noisy, torch.tensor(settings.reduction_bits)).view(gradient.shape)


class Trainer:
    """The whole model, with each kind of matrix stacked over stages."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        stages, width, ffn_width = settings.stages, settings.width, settings.ffn_width
        output_scale = settings.output_scale / math.sqrt(2 * stages)
        shapes = [(width, width**-0.5)] * 3 + [(width, output_scale * width**-0.5)]
        shapes += [(ffn_width, width**-0.5)] * 2 + [(ffn_width, output_scale * ffn_width**-0.5)]
        self.weights = [torch.randn(stages, rows, width) * deviation for rows, deviation in shapes]
        if settings.boundary_width:
            projection = torch.linalg.qr(torch.randn(width, settings.boundary_width))[0].T
            self.weights += [projection.repeat(stages, 1, 1) for _ in range(2)]
        self.weights += [torch.randn(1, VOCABULARY_SIZE, width) * deviation for deviation in (1, 1 / width)]
        self.momenta = [torch.zeros_like(weight) for weight in self.weights]
        self.second_moments = [torch.zeros(1, VOCABULARY_SIZE, 1) for _ in range(2)]
        self.history: deque[list[Tensor]] = deque(maxlen=settings.staleness + 1)
        self.coefficients = compute_coefficients(settings)
        head_width = width // settings.heads
        angles = torch.outer(torch.arange(SEQUENCE_LENGTH), 1e4 ** (-torch.arange(0, head_width, 2) / head_width))
        self.rope = angles.cos(), angles.sin()
        flags = [settings.remove_mean & 1, settings.remove_mean >> 1]
        self.codec = torch.tensor([settings.activation_bits, settings.gradient_bits, *flags], dtype=torch.float32)

    def compute_loss(self, weights: list[Tensor], tokens: Tensor, is_quantized: bool) -> Tensor:
        """Return the mean loss in nats."""
        stages = list(zip(*(weight.unbind() for weight in weights[:-2]), strict=True))
        residual = functional.embedding(tokens[:, :-1], weights[-2][0])
        for stage_index, stage in enumerate(stages):
            if stage_index > 0:
                residual = residual @ stages[stage_index - 1][7].T if len(stage) > 7 else residual
                residual = Link.apply(residual, self.codec) if is_quantized else residual
                residual = residual @ stage[8] if len(stage) > 7 else residual
            residual = run_block(residual, list(stage[:7]), *self.rope)
        logits = normalize(residual) @ weights[-1][0].T
        return functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())

    def select_stale_weights(self) -> list[Tensor]:
        """Return the weights on which each stage computes this step."""
        self.history.append([weight.clone() for weight in self.weights])
        if self.settings.staleness == 0:
            return self.history[0]
        last = self.settings.stages - 1
        delays = [round(self.settings.staleness * (last - index) / last) for index in range(last + 1)]
        versions = [self.history[max(0, len(self.history) - 1 - delay)] for delay in delays]
        stacked = [
            torch.stack([version[kind][index] for index, version in enumerate(versions)])
            for kind in range(len(self.weights) - 2)
        ]
        return [*stacked, versions[0][-2].clone(), versions[-1][-1].clone()]

    def compute_muon_updates(self, directions: list[Tensor]) -> list[Tensor]:
        """Orthogonalize the directions, scaled to an RMS of 1 / sqrt(fan-in)."""
        settings, updates = self.settings, []
        groups = [[0, 1, 2], [3], [4, 5], [6]] if settings.fused else [[kind] for kind in range(7)]
        for group in groups + [[kind] for kind in range(7, len(directions))]:
            joined = torch.cat([directions[kind] for kind in group], 1)
            chunks = joined.reshape(-1, settings.chunk_rows or joined.shape[1], settings.width)
            fan_in = joined.shape[1] if group[0] in (3, 6, 8) else settings.width
            scale = math.sqrt(max(chunks.shape[1:]) / fan_in)
            if group[0] >= 7:
                scale = settings.boundary_rate
            update = orthogonalize(chunks, self.coefficients, settings.lower_bound > 0).reshape_as(joined) * scale
            updates += update.chunk(len(group), 1)
        return updates

    def train_step(self, step: int, tokens: Tensor) -> None:
        """Apply the 1-based `step`."""
        settings = self.settings
        weights = [weight.requires_grad_() for weight in self.select_stale_weights()]
        is_quantized = min(settings.activation_bits, settings.gradient_bits) < 32
        exact = torch.autograd.grad(self.compute_loss(weights, tokens, is_quantized), weights)
        # The wire order of a matrix that reads the residual stream is the transpose of the order used here.
        gradients = [
            emulate_reduction(gradient.mT, settings).mT
            if kind in (0, 1, 2, 4, 5)
            else emulate_reduction(gradient, settings)
            for kind, gradient in enumerate(exact)
        ]
        squares = torch.stack([gradient.square().sum((1, 2)) for gradient in gradients[:-2]]).sum(0)
        squares[0] += gradients[-2].square().sum()
        squares[-1] += gradients[-1].square().sum()
        clip = (settings.max_norm / squares.sqrt()).clamp_max(1).view(-1, 1, 1)
        remaining = (settings.steps - step + 1) / (settings.decay * settings.steps)
        schedule = min(1, step / max(1, settings.warmup * settings.steps), remaining)
        directions = []
        for momentum, gradient in zip(self.momenta[:-2], gradients[:-2], strict=True):
            momentum.mul_(settings.momentum).add_(gradient * clip)
            directions.append(gradient * clip + settings.momentum * momentum)
            if settings.bf16_momentum:
                momentum.copy_(momentum.bfloat16())
        rate = settings.muon_rate * schedule
        for kind, update in enumerate(self.compute_muon_updates(directions)):
            self.weights[kind].mul_(1 - rate * settings.weight_decay * (kind < 7)).sub_(update, alpha=rate)
        adam_rates = [settings.embedding_rate, settings.head_rate * 128 / settings.width]
        for kind, factor in ((-2, clip[0]), (-1, clip[-1])):
            gradient = gradients[kind] * factor
            first = self.momenta[kind].lerp_(gradient, 0.1) / (1 - 0.9**step)
            second = self.second_moments[kind].lerp_(gradient.square().mean(-1, keepdim=True), 0.05) / (1 - 0.95**step)
            self.weights[kind].sub_(first / (second.sqrt() + 1e-10), alpha=adam_rates[kind] * schedule)


def run_experiment(settings: Settings, sequences: Tensor) -> float:
    """Train, and return the uncompressed loss on every 100th sequence, which is held out."""
    torch.manual_seed(settings.seed)
    is_held_out = torch.arange(len(sequences)) % 100 == 0
    training = sequences[~is_held_out]
    order = torch.randperm(len(training)).repeat(4).split(settings.batch_tokens // SEQUENCE_LENGTH)
    trainer = Trainer(settings)
    for step in range(1, settings.steps + 1):
        trainer.train_step(step, training[order[step - 1]])
    weights = [weight.requires_grad_() for weight in trainer.weights]
    batches = sequences[is_held_out][:2048].split(settings.batch_tokens // SEQUENCE_LENGTH)
    return sum(trainer.compute_loss(weights, batch, False).item() for batch in batches) / len(batches)


def main() -> None:
    """Print one line for each run."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--base", default="", help="overrides shared by all runs")
    parser.add_argument("runs", nargs="+")
    arguments = parser.parse_args()
    torch.set_default_device(DEVICE)
    torch.set_float32_matmul_precision("high")
    tokens = torch.frombuffer(bytearray(arguments.corpus.read_bytes()), dtype=torch.uint8).to(DEVICE).long()
    sequences = tokens.unfold(0, SEQUENCE_LENGTH + 1, SEQUENCE_LENGTH)
    for run in arguments.runs:
        pairs = [pair.split("=") for pair in f"{arguments.base},{run}".split(",") if pair]
        settings = Settings(**{name: type(getattr(Settings, name))(value) for name, value in pairs})
        start_time = time.monotonic()
        loss = run_experiment(settings, sequences)
        print(f"{run} {loss:.4f} ({time.monotonic() - start_time:.1f} s)", flush=True)


if __name__ == "__main__":
    main()
