#!/usr/bin/env bash
# Runs one node of a run that found-run.sh created. It also restarts a node, with or without its data. Environment:
#   INITIAL_SEED        the equivalent of `local --seed`, for comparisons with `reference`
#   HISTORY_DIRECTORY   keeps the event history outside DATA_DIRECTORY, so that it survives a wiped disk
#   EMULATED_LINK       the link emulator's conditions as JSON, for several nodes on a machine; the voters' addresses
#                       in the genesis must then start with emulated://
#   EMULATED_GPU        such as {"teraflops": 30, "memory_bytes": 24000000000}, for a rehearsal; the model learns nothing
#   MACHINE_NUMBER      the emulated machine in RUN_DIRECTORY/machines.jsonl, if that exists (default: NODE_NUMBER)
#   MACHINE_NODE_COUNT  the number of nodes that share the memory of this machine
set -euo pipefail
if (($# < 4)); then
  echo "usage: $0 RUN_DIRECTORY NODE_NUMBER DATA_DIRECTORY IP:PORT [NODE_OPTION...]" >&2
  exit 2
fi
run_directory=$1 node_number=$2 data_directory=$3 address=$4
shift 4

invitation=$(sed -n "$((node_number + 1))p" "$run_directory/invitations")
if ((node_number >= 3)) && [[ -z $invitation ]]; then
  echo "$run_directory/invitations has no invitation for NODE_NUMBER $node_number" >&2
  exit 2
fi

if [[ ! -d $data_directory ]]; then
  mkdir -m 700 "$data_directory"
  supervision="{\"seed\": ${INITIAL_SEED:-null}, \"link\": ${EMULATED_LINK:-null}, \"emulated_gpu\": ${EMULATED_GPU:-null},
    \"machine_node_count\": ${MACHINE_NODE_COUNT:-null}}"
  settings="{\"supervision\": $supervision}"
  if [[ -f $run_directory/machines.jsonl ]]; then
    settings=$(sed -n "$((${MACHINE_NUMBER:-$node_number} + 1))p" "$run_directory/machines.jsonl" |
      jq --exit-status ".supervision.seed = ${INITIAL_SEED:-null}")
  fi
  echo "{\"format_version\": 1, \"settings\": $settings}" >"$data_directory/node.json"
  if [[ -n ${HISTORY_DIRECTORY:-} ]]; then
    mkdir -p "$HISTORY_DIRECTORY/$node_number"
    ln -s "$(realpath "$HISTORY_DIRECTORY")/$node_number/events.jsonl" "$data_directory/"
  fi
  # An unsynced node.json is empty after a power loss, and the node then refuses to start.
  sync "$data_directory/node.json" "$data_directory"
fi

options=(--data-dir "$data_directory" --listen "$address" --dataset "$run_directory/dataset")
[[ -n ${EMULATED_LINK:-} ]] || options+=(--advertise "$address")
key_file=$run_directory/keys/$node_number
if [[ -f $key_file ]]; then
  chmod 600 "$key_file"
  options+=(--key "$key_file")
fi
if ((node_number < 3)); then
  options+=(--genesis "$run_directory/genesis.json")
else
  options+=(--invite "$invitation")
fi
exec "${SHAPESHIFT_BINARY:-shapeshift}" node "${options[@]}" "$@"
