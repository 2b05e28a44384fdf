#!/usr/bin/env bash
# Creates everything that the nodes of a test run on separate machines need: keys, dataset, genesis and invitations.
# All secrets end up in one directory, so this is for benchmarks and fault tests only.
set -euo pipefail
if (($# < 7)); then
  echo "usage: $0 RUN_DIRECTORY CORPUS VETTED_COUNT OPEN_COUNT VOTER0:PORT VOTER1:PORT VOTER2:PORT [INIT_OPTION...]" >&2
  exit 2
fi
shapeshift=${SHAPESHIFT_BINARY:-shapeshift}
run_directory=$1 corpus=$2 vetted_count=$3 open_count=$4 voter_addresses=("${@:5:3}")
shift 7

mkdir -p "$run_directory/keys"
init_options=()
for index in 0 1 2; do
  init_options+=(--founder "$("$shapeshift" keygen --output "$run_directory/keys/founder-$index")")
  init_options+=(--voter "$("$shapeshift" keygen --output "$run_directory/keys/$index")@${voter_addresses[index]}")
done
for ((index = 3; index < vetted_count; index++)); do
  "$shapeshift" keygen --output "$run_directory/keys/$index"
done >"$run_directory/vetted-keys"

"$shapeshift" prepare --corpus "$corpus" --keep-blank-lines --output "$run_directory/dataset"
"$shapeshift" init "${init_options[@]}" --dataset "$run_directory/dataset" --output "$run_directory/genesis.json" "$@"

# Line N + 1 is the invitation of node N. The three first voters need none.
invite=("$shapeshift" invite --genesis "$run_directory/genesis.json" --key "$run_directory/keys/founder-0")
{
  printf '\n\n\n'
  "${invite[@]}" --key "$run_directory/keys/founder-1" --vetted-file "$run_directory/vetted-keys"
  ((open_count == 0)) || "${invite[@]}" --count "$open_count"
} >"$run_directory/invitations"
