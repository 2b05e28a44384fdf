#!/usr/bin/env bash
# Requests answers through a node for DURATION_SECONDS, and prints one JSON line for each request.
# `versions` lists the distinct steps and epochs of an answer's parts, so P4 holds if no list has two entries.
set -uo pipefail
if (($# != 3)); then
  echo "usage: $0 DATA_DIRECTORY CLIENT_COUNT DURATION_SECONDS" >&2
  exit 2
fi
data_directory=$1 client_count=$2 duration_seconds=$3

run_client() {
  while ((SECONDS < duration_seconds)); do
    "${SHAPESHIFT_BINARY:-shapeshift}" generate --json --data-dir "$data_directory" --max-tokens 16 "The word $RANDOM" |
      jq -cs --argjson start_time "$EPOCHREALTIME" \
        '{$start_time, end_time: now, is_complete: any(.is_final), versions: map([.step, .epoch]) | unique}'
    sleep 1
  done
}

for ((index = 0; index < client_count; index++)); do
  run_client &
done
wait
