#!/usr/bin/env bash
# Installs the committed source outside the checkout, from a local git URL and from the packages that `cargo package`
# builds, and runs a small cluster with each binary. It takes two release builds.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$directory/target}

run_cluster() {
    "$1/bin/shapeshift" local --data-dir "$1/cluster" --stages 2 --steps 3 --batch-tokens 512
}

git clone --quiet "$root" source
cargo install --git "file://$directory/source" --root from-git shapeshift
run_cluster from-git

# The workspace's crates are not on crates.io, so each is patched to its unpacked package.
cargo package --manifest-path source/Cargo.toml --workspace --no-verify --allow-dirty
rm -rf source
mkdir packages
patch_options=()
for archive in "$CARGO_TARGET_DIR"/package/*.crate; do
    tar --extract --file "$archive" --directory packages
    package=$(basename "$archive" .crate)
    patch_options+=(--config "patch.crates-io.${package%-*}.path='$directory/packages/$package'")
done
cargo install --path packages/shapeshift-[0-9]* --root from-package "${patch_options[@]}"
run_cluster from-package
