#!/usr/bin/env bash
# Kills a training cluster of the previous release, and continues it with this build. Run it before a release.
#
# Usage: scripts/check-upgrade.sh [PREVIOUS_BINARY]
#
# Without an argument it builds that release from the repository's history, which takes too long for CI.
set -euo pipefail
previous_commit=fbcd8e9a
previous_binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."

if [[ -z $previous_binary ]]; then
    source_directory=$PWD/target/release-$previous_commit
    mkdir -p "$source_directory"
    git archive $previous_commit | tar --extract --directory "$source_directory"
    (cd "$source_directory" && cargo build --locked --bin shapeshift --target-dir target)
    previous_binary=$source_directory/target/debug/shapeshift
fi
SHAPESHIFT_PREVIOUS_BINARY=$previous_binary cargo test --workspace --test cluster -- --ignored previous_release
