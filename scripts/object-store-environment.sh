# shellcheck shell=bash
# Source this file to run the tests that need an S3 server. It installs SeaweedFS, rclone and jq in
# $SHAPESHIFT_STORE_TOOLS or else .store-tools in the repository, and appends them to PATH.

store_tools=${SHAPESHIFT_STORE_TOOLS:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/.store-tools}
if [[ ! -x $store_tools/bin/weed || ! -x $store_tools/bin/rclone || ! -x $store_tools/bin/jq ]]; then
    micromamba create --yes --quiet --prefix "$store_tools" --channel conda-forge 'seaweedfs=4.18' rclone jq >&2 || return
fi
export PATH=$PATH:$store_tools/bin
