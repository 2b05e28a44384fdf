#!/usr/bin/env bash
# Runs every test: the Rust suites, then the Python suites against the binary that they built.
set -euo pipefail
cd "$(dirname "$0")/.."

python=$(scripts/python-environment.sh)
cargo test --workspace
SHAPESHIFT_BINARY="${CARGO_TARGET_DIR:-$PWD/target}/debug/shapeshift" "$python" -m pytest
