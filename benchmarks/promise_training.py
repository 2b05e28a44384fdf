"""Recomputes single training steps of check_promises.py in PyTorch, from exported stages and the token shards."""

import json
import math
import struct
from pathlib import Path

import torch
from blake3 import blake3
from llama import DEFAULT_CONFIG, Weights, compute_logits, load_stage
from running_cluster import Record
from safetensors import safe_open
from safetensors.torch import load_file
from torch import Tensor
from torch.nn import functional

SHARD_HEADER_BYTES = 12
FEISTEL_ROUND_COUNT = 6
BLOCK_MATRICES = ["query", "key", "value", "attention_output", "gate", "up", "down"]
INPUT_MATRICES = ("query", "key", "value", "gate", "up")
# The built-in corpus is ASCII, so only folds change the embedding's rows from this one on.
FIRST_UNUSED_TOKEN = 128


def compute_sequence_start(data_seed: bytes, sequence_index: int, token_count: int, sequence_length: int) -> int:
    """Return the offset of a training sequence, in the keyed order of crates/data."""
    pass_length = (token_count - 1) // sequence_length
    pass_index, index = divmod(sequence_index, pass_length)
    key = blake3(struct.pack("<Q", pass_index), key=data_seed).digest()

    def hash_value(round_index: int, value: int) -> int:
        return int.from_bytes(blake3(struct.pack("<QQ", round_index, value), key=key).digest(8), "little")

    half_range = 1 << (pass_length.bit_length() + 1) // 2
    while True:
        left, right = divmod(index, half_range)
        for round_index in range(FEISTEL_ROUND_COUNT):
            left, right = right, left ^ hash_value(round_index, right) % half_range
        if (index := left * half_range + right) < pass_length:
            return index * sequence_length + hash_value(FEISTEL_ROUND_COUNT, 0) % sequence_length


def list_trained_matrices(stage: Weights) -> list[str]:
    """Return the names in the order of `optimizer.momentum`."""
    block_indices = sorted({int(name.split(".")[1]) for name in stage if name.startswith("blocks.")})
    names = ["embedding", *(f"blocks.{index}.{name}" for index in block_indices for name in BLOCK_MATRICES), "head"]
    return [name for name in names if name in stage]


def compute_whitening_matrix(matrices: Tensor) -> Tensor:
    """Return the inverse fourth root of the damped Gram matrix of the rows of `matrices`."""
    values, vectors = torch.linalg.eigh((matrices @ matrices.mT).sum(0))
    return torch.matmul(vectors * (values + 0.1 * values.mean()) ** -0.25, vectors.T)


def read_epoch(path: Path) -> int:
    with safe_open(path, "numpy") as stage:
        return int(stage.metadata()["epoch"])


def align_stages(stages: list[Weights], target_rows: Tensor) -> list[Weights]:
    """Return `stages` with every boundary in the basis in which the unused embedding rows are `target_rows`.

    The frozen exits of full-width boundaries map those rows to each boundary.
    """
    rows, results = stages[0]["embedding"][FIRST_UNUSED_TOKEN:], []
    for stage in stages:
        left, _, right = torch.linalg.svd((rows.T @ target_rows).detach())
        basis = left @ right
        matrices = {name: stage[name] for name in list_trained_matrices(stage)}
        results.append(
            {name: basis.T @ m if name.endswith(INPUT_MATRICES) else m @ basis for name, m in matrices.items()}
        )
        rows = rows @ stage["exit"] if "exit" in stage else rows
    return results


class TrainingRun:
    """The batches and exported versions of one run. `export_paths` maps a step to its stages from one epoch."""

    def __init__(self, cluster_directory: Path, model: Record, export_paths: dict[int, list[Path]]) -> None:
        self.model, self.export_paths = DEFAULT_CONFIG | model, export_paths
        config = json.loads((cluster_directory / "genesis.json").read_text())["config"]
        self.training, self.optimizer, self.codec = config["training"], config["optimizer"], config["codec"]
        self.has_momentum = bool(self.optimizer["muon_momentum"] or self.optimizer["adam_beta1"])
        (shard,) = json.loads((cluster_directory / "dataset/manifest.json").read_text())["training"]
        self.tokens = (cluster_directory / f"dataset/{shard['hash']}.tokens").read_bytes()[SHARD_HEADER_BYTES:]

    def compute_sequence_losses(self, step: int, stages: list[Weights], data_seed: Tensor) -> list[Tensor]:
        """Return each sequence's share of the mean loss on the batch of `step`."""
        length, batch_tokens = self.model["sequence_length"], self.training["batch_tokens"]
        losses = []
        for index in range((step - 1) * batch_tokens // length, step * batch_tokens // length):
            start = compute_sequence_start(data_seed.numpy().tobytes(), index, len(self.tokens), length)
            tokens = [self.tokens[(start + offset) % len(self.tokens)] for offset in range(length + 1)]
            logits = compute_logits(tokens[:-1], stages, self.model)
            losses.append(functional.cross_entropy(logits, torch.tensor(tokens[1:]), reduction="sum") / batch_tokens)
        return losses

    def load_version(self, step: int) -> tuple[list[Weights], Tensor]:
        """Return the stages and the data seed."""
        paths = self.export_paths[step]
        return [load_stage(path) for path in paths], load_file(paths[0])["data_seed"]

    def list_source_steps(self, step: int) -> range:
        """Return the steps of the versions on which the passes of `step` may depend."""
        return range(step - self.training["max_steps_in_flight"] - (self.optimizer["extrapolation_gain"] > 0), step)

    def has_source_steps(self, step: int) -> bool:
        return set(self.list_source_steps(step)) <= self.export_paths.keys()

    def list_planned_weights(self, step: int) -> list[list[Weights]]:
        """Return the weights of `step` with a full pipeline, and then after a restart at each of its source steps.

        The last are the synchronous weights. All are aligned with the parent's embedding. The depth must be fixed.
        """
        depth, gain = self.training["max_steps_in_flight"], self.optimizer["extrapolation_gain"]
        parent, source_steps = self.load_version(step - 1)[0], self.list_source_steps(step)
        rows = parent[0]["embedding"][FIRST_UNUSED_TOKEN:]
        versions = {source: align_stages(self.load_version(source)[0], rows) for source in source_steps}
        stale_stage_count = math.ceil(self.training["stale_stage_fraction"] * len(parent))

        def get_weights(stage_index: int, restart_step: int) -> Weights:
            lag = min(max(0, depth - 1 - depth * stage_index // (2 * stale_stage_count)), step - 1 - restart_step)
            weights = versions[step - 1 - lag][stage_index]
            if not gain or step - 1 - lag == restart_step:
                return weights
            previous = versions[step - 2 - lag][stage_index]
            return {name: matrix + gain * lag * (matrix - previous[name]) for name, matrix in weights.items()}

        restart_steps = range(source_steps.start - 1, step)
        return [[get_weights(index, restart) for index in range(len(parent))] for restart in restart_steps]

    def compute_planned_losses(self, step: int) -> list[float]:
        """Return the loss of `step` for each entry of `list_planned_weights`."""
        data_seed, pipelines = self.load_version(step - 1)[1], self.list_planned_weights(step)
        with torch.no_grad():
            return [float(sum(self.compute_sequence_losses(step, stages, data_seed))) for stages in pipelines]

    def substitute_pass_weights(self, step: int, stages: list[Weights], loss: float) -> list[Weights]:
        """Return the planned weights of `step` whose loss is closest to `loss`, with gradients that flow to `stages`."""
        errors = [abs(planned_loss - loss) for planned_loss in self.compute_planned_losses(step)]
        pipeline = self.list_planned_weights(step)[errors.index(min(errors))]
        aligned_stages = align_stages(stages, self.load_version(step - 1)[0][0]["embedding"][FIRST_UNUSED_TOKEN:])
        return [
            {name: matrix + (weights[name] - matrix).detach() for name, matrix in stage.items()}
            for stage, weights in zip(aligned_stages, pipeline, strict=True)
        ]

    def has_gradients(self, step: int) -> bool:
        """With momentum, the gradient follows only from a step and its parent in the same epoch."""
        if not self.has_momentum:
            return step > 0
        parents = self.export_paths.get(step - 1)
        return step > 1 and parents is not None and read_epoch(parents[0]) == read_epoch(self.export_paths[step][0])

    def read_applied_gradients(self, step: int, stage_index: int, stage: Weights) -> list[Tensor]:
        """Return each matrix's clipped gradient, from the change of `optimizer.momentum` in `step`."""
        names = list_trained_matrices(stage)
        paths = [self.export_paths[index][stage_index] for index in (step - self.has_momentum, step)]
        sizes = [stage[name].numel() for name in names]
        momenta = [torch.split(load_file(path)["optimizer.momentum"], sizes) for path in paths]
        gradients = []
        for name, previous, current in zip(names, *momenta, strict=True):
            is_muon = name.startswith("blocks.")
            decay_rate = self.optimizer["muon_momentum" if is_muon else "adam_beta1"]
            gradients.append((current.double() - decay_rate * previous.double()) / (1 if is_muon else 1 - decay_rate))
        return gradients

    def list_gradients(self, step: int, loss: float | None = None) -> list[tuple[Tensor, Tensor]]:
        """Return, for each stage, one row with the gradient of each sequence of `step`, and the applied gradient.

        With the step's recorded `loss`, the sequences' gradients use the weights of its passes. Otherwise they use the
        weights after the update, which only a long warm-up keeps close to those. Each matrix is whitened, or the
        codecs' noise in its few dominant directions would not average out.
        """
        stages, data_seed = self.load_version(step)
        matrices = [stage[name] for stage in stages for name in list_trained_matrices(stage)]
        pass_weights = stages if loss is None else self.substitute_pass_weights(step, stages, loss)
        losses = self.compute_sequence_losses(step, pass_weights, data_seed)
        gradients = zip(*(torch.autograd.grad(share, matrices, retain_graph=True) for share in losses), strict=True)
        results = []
        for stage_index, stage in enumerate(stages):
            sequence_parts, applied_parts = [], []
            for applied in self.read_applied_gradients(step, stage_index, stage):
                exact = torch.stack(next(gradients))
                clipping_factor = (exact.sum(0).norm() / self.optimizer["max_gradient_norm"]).clamp(min=1)
                left, right = compute_whitening_matrix(exact), compute_whitening_matrix(exact.mT)
                rows = (left @ exact @ right).flatten(1)
                scale = rows.sum(0).square().mean().rsqrt()
                sequence_parts.append(scale * rows)
                applied_parts.append(scale * clipping_factor * (left @ applied.view_as(exact[0]) @ right).flatten())
            results.append((torch.cat(sequence_parts, 1), torch.cat(applied_parts)))
        return results


def estimate_multiplicities(sequence_gradients: Tensor, applied_gradient: Tensor) -> Tensor:
    """Return how often each sequence counted, by least squares. A codec's noise averages out over the stage."""
    return torch.squeeze(torch.linalg.lstsq(sequence_gradients.T, applied_gradient[:, None]).solution)


def remove_sequence_from_shard(sequence_gradients: Tensor, applied_gradient: Tensor, seed: int) -> Tensor:
    """Return `applied_gradient` without one sequence's part in a third of its values. `seed` selects both."""
    gradient = applied_gradient.clone()
    gradient.chunk(3)[seed % 3].sub_(sequence_gradients[seed % len(sequence_gradients)].chunk(3)[seed % 3])
    return gradient
