#!/usr/bin/env bash
# Runs every test: the Rust suites, then the Python suites against the binary that they built.
set -euo pipefail
cd "$(dirname "$0")/.."

# The dashboard is tested in Chromium, the API with curl and nginx, NAT traversal in namespaces, the unit by systemd, and
# wrong clocks with faketime.
export PATH=$PATH:/usr/sbin
missing_packages=()
for tool in chromium:chromium curl:curl faketime:faketime ip:iproute2 nft:nftables nginx:nginx openssl:openssl \
    systemd-analyze:systemd; do
    command -v "${tool%:*}" >/dev/null || missing_packages+=("${tool#*:}")
done
if ((${#missing_packages[@]} > 0)); then
    if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
        echo "The tests need these packages: ${missing_packages[*]}" >&2
        exit 1
    fi
    apt-get update --quiet
    DEBIAN_FRONTEND=noninteractive apt-get install --quiet --yes --no-install-recommends "${missing_packages[@]}"
fi

python=$(scripts/python-environment.sh)
source scripts/gpu-environment.sh
source scripts/object-store-environment.sh
cargo test --workspace
# Most Python tests wait for clusters, so three files run at once.
SHAPESHIFT_BINARY="${CARGO_TARGET_DIR:-$PWD/target}/debug/shapeshift" "$python" -m pytest --numprocesses 3 --dist loadfile
