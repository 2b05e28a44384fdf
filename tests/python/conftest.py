"""Selects the dev profile's binary for the tests. The benchmarks, whose harness they share, default to the release one."""

import os
from pathlib import Path

os.environ.setdefault("SHAPESHIFT_BINARY", str(Path(__file__).parents[2] / "target/debug/shapeshift"))
