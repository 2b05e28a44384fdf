#!/usr/bin/env bash
# Sends SIGSTOP to a node when it reports STEP as saved, so that a later power cut finds its disk as of that moment.
set -euo pipefail
if (($# != 2)); then
  echo "usage: $0 DATA_DIRECTORY STEP" >&2
  exit 2
fi
data_directory=$1 step=$2
pid=$("${SHAPESHIFT_BINARY:-shapeshift}" status --json --data-dir "$data_directory" | jq -e .pid)
grep -q "\"event\":\"saved\".*\"step\":$step," < <(tail --pid "$pid" -n +1 -f "$(realpath "$data_directory/events.jsonl")")
kill -STOP "$pid"
