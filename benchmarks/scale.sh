#!/usr/bin/env bash
# Measures a large local cluster with 256 tokens a replica and two steps in flight.
#
# Usage: benchmarks/scale.sh SCENARIO STAGE_COUNT REPLICA_COUNT [OPTIONS]
#
# SCENARIO names a file in scenarios/, such as slice or mass-failures. OPTIONS go to measure_cpu.py, which needs --data-dir.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
exec python3 "$root/benchmarks/measure_cpu.py" --config "$root/benchmarks/configs/depth-2.toml" --seed 1 \
    --scenario "$root/scenarios/$1.toml" --stages "$2" --replicas "$3" --batch-tokens $((256 * $3)) "${@:4}"
