#!/usr/bin/env bash
# Runs a node like start-node.sh, kills it after an exponentially distributed lifetime, and starts a new identity.
# Each machine replaces its node once, which is accurate while the run is much shorter than 1 / HOURLY_RATE hours.
set -euo pipefail
if (($# < 7)); then
  echo "usage: $0 HOURLY_RATE SPARE_NODE_NUMBER SPARE_DATA_DIRECTORY START_NODE_ARGUMENT..." >&2
  exit 2
fi
hourly_rate=$1 spare_node_number=$2 spare_data_directory=$3 run_directory=$4 address=$7
export MACHINE_NUMBER=$5
shift 3
start_node=$(dirname "$0")/start-node.sh
lifetime_seconds=$(awk "BEGIN { print -log(($SRANDOM + 1) / 2^32) * 3600 / $hourly_rate }")

timeout --foreground --signal KILL "$lifetime_seconds" "$start_node" "$@" && exit
exit_status=$?
((exit_status == 128 + 9)) || exit "$exit_status"
exec "$start_node" "$run_directory" "$spare_node_number" "$spare_data_directory" "$address" "${@:5}"
