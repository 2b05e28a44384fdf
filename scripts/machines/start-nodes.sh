#!/usr/bin/env bash
# Starts or restarts this machine's share of TOTAL_NODES at once, each with a status sampler and its own emulated
# link of 100 Mbit/s and 80 ms. Node N runs on machine N % MACHINE_COUNT, at port FIRST_PORT + N / MACHINE_COUNT.
# With HOURLY_CHURN_RATE, identity TOTAL_NODES + N replaces node N.
set -euo pipefail
if (($# < 8)); then
  echo "usage: $0 RUN_DIRECTORY TOTAL_NODES MACHINE_INDEX MACHINE_COUNT IP FIRST_PORT DATA_ROOT HISTORY_ROOT" \
    "[NODE_OPTION...]" >&2
  exit 2
fi
run_directory=$1 node_count=$2 machine_index=$3 machine_count=$4 ip=$5 first_port=$6 data_root=$7
export HISTORY_DIRECTORY=$8
shift 8
scripts=$(dirname "$0") sample_seconds=10
default_link='{"uplink_bits_per_second": 100000000, "downlink_bits_per_second": 100000000,
  "round_trip_times": [[{"secs": 0, "nanos": 80000000}]]}'
export EMULATED_LINK=${EMULATED_LINK:-$default_link}
export MACHINE_NODE_COUNT=$(((node_count + machine_count - 1) / machine_count))
# As in `shapeshift local`: huge pages for each thread's heap would triple a small node's memory.
export MIMALLOC_ALLOW_THP=${MIMALLOC_ALLOW_THP:-0} MIMALLOC_PURGE_DELAY=${MIMALLOC_PURGE_DELAY:-10000}

mkdir -p "$data_root"
for ((number = machine_index; number < node_count; number += machine_count)); do
  mkdir -p "$HISTORY_DIRECTORY/$number"
  address=$ip:$((first_port + number / machine_count))
  start=("$scripts/start-node.sh") spare_number=$((node_count + number))
  if [[ -n ${HOURLY_CHURN_RATE:-} ]]; then
    start=("$scripts/start-node-with-churn.sh" "$HOURLY_CHURN_RATE" "$spare_number" "$data_root/$spare_number")
  fi
  "${start[@]}" "$run_directory" "$number" "$data_root/$number" "$address" "$@" \
    >>"$HISTORY_DIRECTORY/$number/output.log" 2>&1 &
  # The samplers are staggered, so that they do not take all cores at once.
  (
    sleep "$((RANDOM % sample_seconds)).$((RANDOM % 10))"
    exec "$scripts/sample-status.sh" "$data_root/$number" "$sample_seconds"
  ) >>"$HISTORY_DIRECTORY/$number/status.jsonl" 2>/dev/null &
done
wait
