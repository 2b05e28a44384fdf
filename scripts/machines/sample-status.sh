#!/usr/bin/env bash
# Prints a node's status and counters as one JSON line every INTERVAL_SECONDS, for benchmarks/summarize_machines.py.
set -uo pipefail
if (($# != 2)); then
  echo "usage: $0 DATA_DIRECTORY INTERVAL_SECONDS" >&2
  exit 2
fi
while sleep "$2"; do
  "${SHAPESHIFT_BINARY:-shapeshift}" status --json --data-dir "$1" |
    jq -c 'select(.is_running) | del(.stages, .serving) + {time: now}'
done
