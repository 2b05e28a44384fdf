#!/usr/bin/env bash
# Builds the three archives, and lets a Windows node under Wine and an ARM node under qemu train in a Linux cluster.
# Its options are those of build-archives.sh. CI omits it, because it takes three more builds.
# Besides that script's packages, it needs Debian's wine, wine64, qemu-user and libc6-arm64-cross.
set -euo pipefail
cd "$(dirname "$0")/.."
SHAPESHIFT_ARCHIVES=$(mktemp -d)
trap 'rm -rf "$SHAPESHIFT_ARCHIVES"' EXIT
scripts/build-archives.sh "$@" --output "$SHAPESHIFT_ARCHIVES"
SHAPESHIFT_ARCHIVES=$SHAPESHIFT_ARCHIVES "$(scripts/python-environment.sh)" -m pytest tests/python/check_platforms.py
