"""Overwrites weights in the memory of a local cluster's node, as faulty hardware would."""

import os
import re
import struct
from pathlib import Path
from typing import Any

from running_cluster import run_command
from safetensors.torch import load_file

PATTERN_VALUE_COUNT = 4


def corrupt_weights(node: Any, export_file: Path, value: float) -> None:
    """Replaces every copy of the first values of the node's query matrix with `value`."""
    run_command("export-stage", "--data-dir", node["data_dir"], "--output", export_file)
    matrix = next(tensor for name, tensor in load_file(export_file).items() if name.endswith(".query"))
    pattern = matrix.numpy().ravel()[:PATTERN_VALUE_COUNT].astype("<f4").tobytes()
    mappings = [line.split() for line in Path(f"/proc/{node['pid']}/maps").read_text().splitlines()]
    with open(f"/proc/{node['pid']}/mem", "r+b", buffering=0) as memory:
        for address_range, permissions, *_ in mappings:
            start, end = (int(address, 16) for address in address_range.split("-"))
            try:
                contents = os.pread(memory.fileno(), end - start, start) if permissions == "rw-p" else b""
            except OSError:
                # The node has unmapped the range since `mappings` was read.
                continue
            for match in re.finditer(re.escape(pattern), contents):
                os.pwrite(memory.fileno(), struct.pack("<f", value) * PATTERN_VALUE_COUNT, start + match.start())
