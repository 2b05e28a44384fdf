#!/usr/bin/env bash
# Runs one round of check_promises.py, prints every violation, and exits with 1 if there was one.
# usage: promise_round.sh OUTPUT_DIRECTORY [CONCURRENT_RUN_COUNT]
# SHAPESHIFT_BINARY selects the build, and SHAPESHIFT_PYTHON the interpreter.
set -euo pipefail
export output_directory=${1:?usage: promise_round.sh OUTPUT_DIRECTORY [CONCURRENT_RUN_COUNT]}
export script_path=${0%/*}/check_promises.py OMP_NUM_THREADS=1
mkdir "$output_directory"

# Each run is one cycle of its faults. The arguments are the profile, the seed and further options.
run_check() {
    local path=$output_directory/$1-$2
    if "${SHAPESHIFT_PYTHON:-python3}" "$script_path" --output-directory "$path" --seconds 20 \
        --profile "$1" --seed "${@:2}" > "$path.log" 2>&1; then
        echo "passed: $*"
    else
        echo "FAILED: $*; see $path.log"
        grep ^VIOLATED "$path.log"
        return 1
    fi
}
export -f run_check

xargs --max-procs "${2:-3}" --max-lines=1 bash -c 'run_check "$@"' run_check <<'END' || exit 1
defaults 204
defaults 205 --eviction-timeout 4s
defaults 209 --eviction-timeout 1h
uniform 210
compressed 213
overlapped 216
extrapolated 231
peak-rate 237
long 219
whitened 223
narrow 227 --eviction-timeout 4s
defaults 201 --fault restart_holders_last
END
