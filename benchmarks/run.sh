#!/usr/bin/env bash
# Runs one benchmark on a local cluster, then `reference` with the same seed, and compares their validation losses.
#
# Usage: benchmarks/run.sh peer|peer-real-links|dorado|commons|uneven|wide|held-out-long|held-out-odd [OPTIONS]
#
# OPTIONS, such as `--steps 10`, go to both commands. Environment variables:
#   CORPUS             the corpus (default: corpus/gcide.txt, fetched if it is missing)
#   OUTPUT_DIRECTORY   where the reports and the cluster's state go (default: a new directory in target/benchmarks)
#   REFERENCE_REPORT   an earlier reference report for the same options, to skip that run
#   SHAPESHIFT_BINARY  the binary to measure (default: a release build of this checkout)
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)

name=${1:-}
if [[ ! -f $root/benchmarks/configs/$name.toml ]]; then
    echo "unknown benchmark '$name': expected the name of a file in benchmarks/configs, such as peer" >&2
    exit 2
fi
shift

binary=${SHAPESHIFT_BINARY:-}
if [[ -z $binary ]]; then
    cargo build --release --manifest-path "$root/Cargo.toml" --package shapeshift
    binary=${CARGO_TARGET_DIR:-$root/target}/release/shapeshift
fi
corpus=${CORPUS:-$root/corpus/gcide.txt}
if [[ -z ${CORPUS:-} && ! -f $corpus ]]; then
    "$root/scripts/fetch-corpus.sh" "$corpus"
fi
output_directory=${OUTPUT_DIRECTORY:-$root/target/benchmarks/$name-$(date +%Y%m%d-%H%M%S)}
if [[ -e $output_directory/cluster ]]; then
    echo "$output_directory/cluster exists, and would be resumed instead of measured" >&2
    exit 2
fi
mkdir -p "$output_directory"

options=(--config "$root/benchmarks/configs/$name.toml" --corpus "$corpus" --keep-blank-lines --seed 1 "$@")
"$binary" local "${options[@]}" --scenario "$root/scenarios/$name.toml" \
    --data-dir "$output_directory/cluster" --report "$output_directory/local.json"
reference_report=${REFERENCE_REPORT:-$output_directory/reference.json}
if [[ ! -f $reference_report ]]; then
    "$binary" reference "${options[@]}" --report "$reference_report"
fi
echo "Reports are in $output_directory"
python3 "$root/benchmarks/compare_reports.py" "$output_directory/local.json" "$reference_report"
