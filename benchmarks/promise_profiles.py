"""The clusters of check_promises.py. Each profile overrides configs/promises.toml to reach other code paths."""

import json
import math
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from running_cluster import ROOT, Record

CONFIG_PATH = ROOT / "benchmarks/configs/promises.toml"
STRIPES = {"reduction_stripe_bytes": 8192}
# A cluster that saves few steps needs a shorter warm-up, or one wrong gradient would not move its loss.
SHORT_WARM_UP = {"steps": 600_000}
DEFAULT_CODECS_AND_MOMENTUM: dict[str, Record] = {
    "codec": {"activation_bits": 8, "gradient_bits": 8, "reduction_bits": 8},
    "optimizer": {"muon_momentum": 0.8, "adam_beta1": 0.9},
}
# The codecs of a wide model with few stages.
WHITENED_CODECS = {
    "row_coding": "whitened",
    "activation_bits": 5,
    "gradient_bits": 4,
    "reduction_bits": 8,
    "whitening_threshold": 0,
}
# In a smaller stage, the codecs' noise would hide the loss of a microbatch from one shard.
WHITENED_MODEL = {"stage_count": 3, "width": 128, "ffn_width": 352, "training_precision": "bf16"}
OVERLAP = {"overlap_steps": True}
# Steps are then slow enough for the clients to export consecutive ones, which promise_training.py recomputes.
SLOW_ROUND_TRIP = "200ms"


@dataclass(frozen=True)
class Profile:
    """`overrides` maps a table of the configuration to its changed keys. An empty `scenario` is plain loopback."""

    scenario: str
    overrides: dict[str, Record] = field(default_factory=dict)
    # The limit on the difference from the loss of `reference`, if training is inexact by design. It bounds only the
    # drift, and the gradients show a wrong microbatch. Such a run has no control cluster.
    inexact_loss_tolerance: float | None = None
    # The clients that export each stage.
    exporter_count: int = 1

    def write_config(self, path: Path, eviction_timeout: str) -> None:
        tables = tomllib.loads(CONFIG_PATH.read_text()) | {"membership": {"eviction_timeout": eviction_timeout}}
        lines = []
        for name, table in tables.items():
            values = table | self.overrides.get(name, {})
            lines += [f"[{name}]", *(f"{key} = {json.dumps(value)}" for key, value in values.items())]
        path.write_text("\n".join(lines) + "\n")


def describe_links(round_trip: str, uplinks: list[str], loss: float = 0, remote_round_trip: str | None = None) -> str:
    """Return a scenario with one class of links for each of `uplinks`, in two regions if `remote_round_trip` is set."""
    scenario = f'[regions]\nround_trip_within = "{round_trip}"\n'
    if remote_round_trip:
        scenario += f'names = ["near", "far"]\nround_trip_between = "{remote_round_trip}"\n'
    downlink = uplinks[0]
    return scenario + "".join(
        f'[[links]]\nuplink = "{uplink}"\ndownlink = "{downlink}"\nloss = {loss}\n' for uplink in uplinks
    )


PROFILES = {
    # Three stages with the default precision, codecs and placement.
    "defaults": Profile(
        describe_links("20ms", ["100mbit"]),
        {
            "model": {"stage_count": 3, "training_precision": "bf16"},
            **DEFAULT_CODECS_AND_MOMENTUM,
            "placement": {"unguarded_stages": [1]},
        },
        inexact_loss_tolerance=0.004,
    ),
    "uniform": Profile(describe_links("30ms", ["100mbit"])),
    # Plain QUIC. A tensor of 32 KiB fills the largest datagram.
    "loopback": Profile("", {"training": STRIPES | {"batch_tokens": 2048, "microbatch_sequences": 4}}),
    # Parity, and plans with unequal shares.
    "uneven": Profile(
        describe_links("10ms", ["100mbit", "20mbit", "5mbit"], 0.01, "60ms")
        + "[[compute]]\nslowdown = 1\n[[compute]]\nslowdown = 8\n",
        {"training": STRIPES | SHORT_WARM_UP | {"batch_tokens": 2048}},
    ),
    # A lane's activations take several round trips, so the last stage holds its gradients.
    "saturated": Profile(describe_links("20ms", ["10mbit"]), {"training": SHORT_WARM_UP | {"batch_tokens": 8192}}),
    # As many stages as the mission has.
    "deep": Profile(
        describe_links("10ms", ["100mbit"], 0.002),
        {"model": {"stage_count": 32}, "rotation": {"interval": "3s"}, "training": SHORT_WARM_UP},
    ),
    # The default precision and codecs, with fused passes and entropy-coded stripes, on a longer pipeline with parity.
    "compressed": Profile(
        describe_links("20ms", ["100mbit"], 0.005),
        {
            "model": {"stage_count": 8, "width": 64, "training_precision": "bf16"},
            **DEFAULT_CODECS_AND_MOMENTUM,
            # `reference` is synchronous, and the tolerance covers only the codecs.
            "training": STRIPES | {"batch_tokens": 1024, "overlap_steps": False},
        },
        inexact_loss_tolerance=0.004,
    ),
    # The recomputed losses need a fixed depth.
    "overlapped": Profile(
        describe_links(SLOW_ROUND_TRIP, ["100mbit"]),
        {"training": STRIPES | OVERLAP | {"max_steps_in_flight": 2}},
        inexact_loss_tolerance=0.03,
    ),
    "extrapolated": Profile(
        describe_links("400ms", ["100mbit"]),
        {"training": STRIPES | OVERLAP | {"min_steps_in_flight": 4, "max_steps_in_flight": 4}},
        inexact_loss_tolerance=0.03,
        exporter_count=4,
    ),
    # The same with the default optimizer at its peak rate, where rounding alone leaves the curve of `reference`.
    "peak-rate": Profile(
        describe_links("400ms", ["100mbit"]),
        {
            "optimizer": DEFAULT_CODECS_AND_MOMENTUM["optimizer"],
            "training": STRIPES | OVERLAP | {"min_steps_in_flight": 4, "max_steps_in_flight": 4, "steps": 2000},
            "rotation": {"interval": "5s"},
        },
        inexact_loss_tolerance=math.inf,
        exporter_count=4,
    ),
    # The defaults of a long run with many stages: overlapped steps, momentum and 8-bit codecs.
    "long": Profile(
        describe_links("100ms", ["100mbit"]),
        {"model": {"stage_count": 8, "training_precision": "bf16"}, **DEFAULT_CODECS_AND_MOMENTUM},
        inexact_loss_tolerance=0.03,
    ),
    # The whitened reduction and whitened rows.
    "whitened": Profile(
        describe_links(SLOW_ROUND_TRIP, ["100mbit"]),
        {"model": WHITENED_MODEL, "codec": WHITENED_CODECS, "training": STRIPES},
        inexact_loss_tolerance=0.03,
    ),
    # The same with a narrow skip boundary and overlapped steps.
    "narrow": Profile(
        describe_links(SLOW_ROUND_TRIP, ["100mbit"]),
        {
            "model": WHITENED_MODEL | {"boundary_width": 32},
            "codec": WHITENED_CODECS,
            "training": STRIPES | OVERLAP,
        },
        inexact_loss_tolerance=0.03,
    ),
}
