"""Projects the tokens per second of a configuration from measured bits a value. It runs nothing."""

import argparse
import math
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Measured values, from journal/row-codec.md, journal/whitened-reduction.md and the `wide` benchmark.
WHITENED_ROW_OVERHEAD_BITS = 0.3
REDUCTION_BITS_BY_WHITENING_STEP = {1.0: 2.4, 1.5: 1.87}
LINK_EFFICIENCY = 0.95
# Assumed.
UPDATE_SECONDS = 1.0
FOLD_SECONDS = 3.0

Config = dict[str, dict[str, Any]]


@dataclass
class Stage:
    """The work of one replica in one step."""

    parameter_count: int
    row_seconds: float
    reduction_seconds: float
    compute_seconds: float
    # One microbatch's forward and backward hop.
    transit_seconds: float


def project_stage(config: Config, index: int, hardware: argparse.Namespace) -> Stage:
    """Assumes one block a stage, and the `skip` kind of narrow boundary."""
    model, codec = config["model"], config["codec"]
    width, length = model["width"], model["sequence_length"]
    boundary_width = model["boundary_width"]
    is_first, is_last = index == 0, index == model["stage_count"] - 1
    input_width, output_width = (width if is_end else boundary_width for is_end in (is_first, is_last))
    key_value_width = width * model["key_value_head_count"] // model["head_count"]
    block_size = (
        input_width * (width + 2 * key_value_width) + width**2 + model["ffn_width"] * (2 * width + output_width)
    )
    table_size = model["vocabulary_size"] * width
    parameter_count = block_size + (is_first + is_last) * table_size
    frozen_size = width * boundary_width * (1 + (boundary_width < width))
    token_operations = 6 * (block_size + is_last * table_size + length * width) + 4 * frozen_size
    token_compute_seconds = token_operations / (1e12 * hardware.teraflops)

    bit_rate = 1e6 * hardware.link_mbit * LINK_EFFICIENCY
    overhead_bits = WHITENED_ROW_OVERHEAD_BITS if codec["row_coding"] == "whitened" else 16 / boundary_width
    sent_bits = [codec["activation_bits"]] * (not is_last) + [codec["gradient_bits"]] * (not is_first)
    token_link_seconds = boundary_width * sum(bits + overhead_bits for bits in sent_bits) / bit_rate
    replica_count = config["placement"]["formation_sizes"][index]
    token_count = config["training"]["batch_tokens"] / replica_count
    gradient_bits = parameter_count * REDUCTION_BITS_BY_WHITENING_STEP[codec["whitening_step"]]
    return Stage(
        parameter_count,
        row_seconds=token_count * token_link_seconds,
        reduction_seconds=2 * (1 - 1 / replica_count) * gradient_bits / bit_rate,
        compute_seconds=token_count * token_compute_seconds,
        # No hop waits for the weight gradient, which is a third of the operations.
        transit_seconds=hardware.round_trip_ms / 1000 + length * (token_link_seconds + token_compute_seconds * 2 / 3),
    )


def project_step_seconds(config: Config, stages: list[Stage]) -> float:
    """Returns the mean time of a step, with rotations."""
    training = config["training"]
    stale_count = math.ceil(training["stale_stage_fraction"] * len(stages)) if training["overlap_steps"] else 0
    pass_seconds = max(max(stage.row_seconds, stage.compute_seconds) for stage in stages)
    # From a stage's first input to its update.
    latencies = [
        sum(later.transit_seconds for later in stages[index:]) + pass_seconds + stage.reduction_seconds + UPDATE_SECONDS
        for index, stage in enumerate(stages)
    ]
    period = max(
        *(latency / 2 if index < stale_count else latency for index, latency in enumerate(latencies)),
        *(stage.row_seconds + stage.reduction_seconds for stage in stages),
        *(stage.compute_seconds + UPDATE_SECONDS for stage in stages),
    )
    interval = config["rotation"]["interval"]
    steps_per_epoch = math.ceil(float(interval[:-1]) * {"s": 1, "m": 60, "h": 3600}[interval[-1]] / period)
    return period + (max(latencies) - period + FOLD_SECONDS) / steps_per_epoch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="must set what configs/dorado-8b.toml sets")
    parser.add_argument("overrides", nargs="*", help="TOML assignments, such as training.batch_tokens=8388608")
    parser.add_argument("--link-mbit", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--teraflops", type=float, default=30, help="what one node sustains")
    arguments = parser.parse_args()
    try:
        config = tomllib.loads(arguments.config.read_text())
        for section, settings in tomllib.loads("\n".join(arguments.overrides)).items():
            config[section] |= settings
        stages = [project_stage(config, index, arguments) for index in range(config["model"]["stage_count"])]
        seconds = project_step_seconds(config, stages)
    except (OSError, LookupError, ValueError) as error:
        parser.error(f"config {arguments.config} is unreadable, or has a missing or unsupported setting: {error!r}")

    print("stage  parameters  rows, s  reduction, s  passes, s")
    for index in (0, len(stages) // 2, len(stages) - 1):
        stage = stages[index]
        times = f"{stage.row_seconds:9.1f}{stage.reduction_seconds:14.1f}{stage.compute_seconds:11.1f}"
        print(f"{index:5}{stage.parameter_count / 1e6:11.0f}M{times}")
    parameter_count, rate = sum(stage.parameter_count for stage in stages), config["training"]["batch_tokens"] / seconds
    print(f"{parameter_count / 1e9:.2f}B parameters, {seconds:.1f} s a step, {rate:,.0f} tokens/s")


if __name__ == "__main__":
    main()
