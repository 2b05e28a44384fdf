#!/usr/bin/env bash
# Builds an archive that runs without Rust for each given target, by default x86-64 Linux, ARM Linux and Windows.
#
#     scripts/build-archives.sh [--profile PROFILE] [--output DIR] [TARGET...]
#
# It runs on x86-64 Linux, and needs Debian's gcc-aarch64-linux-gnu, g++-aarch64-linux-gnu, g++-mingw-w64-x86-64 and zip.
# For a target that `rustup target add` has not installed, it builds the standard library with conda-forge's Rust, which
# it installs in $SHAPESHIFT_CROSS_TOOLS or else .cross-tools. The Linux archives need this machine's glibc or a later one.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
profile=release output_directory=$root/dist targets=()
while (($#)); do
    case $1 in
        --profile) profile=${2:?--profile needs a value} && shift ;;
        --output) output_directory=$(realpath --canonicalize-missing "${2:?--output needs a value}") && shift ;;
        x86_64-unknown-linux-gnu | aarch64-unknown-linux-gnu | x86_64-pc-windows-gnu) targets+=("$1") ;;
        *) echo "error: $1 is neither --profile, --output nor a supported target" >&2 && exit 2 ;;
    esac
    shift
done
((${#targets[@]})) || targets=(x86_64-unknown-linux-gnu aarch64-unknown-linux-gnu x86_64-pc-windows-gnu)
cd "$root"
# It would replace the flags of .cargo/config.toml, and an archive must not depend on this machine's CPU.
unset RUSTFLAGS
export CARGO_INCREMENTAL=0 CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc

build_binary() {
    local options=(build --locked --package shapeshift --profile "$profile" --target "$1")
    if [[ -d $(rustc --print target-libdir --target "$1") ]]; then
        cargo "${options[@]}"
        return
    fi
    local tools=${SHAPESHIFT_CROSS_TOOLS:-$root/.cross-tools}
    [[ -x $tools/bin/cargo ]] || micromamba create --yes --quiet --prefix "$tools" --channel conda-forge rust=1.96 rust-src
    RUSTC_BOOTSTRAP=1 RUSTC=$tools/bin/rustc "$tools/bin/cargo" "${options[@]}" -Zbuild-std=std,panic_unwind
}

package_id=$(cargo pkgid shapeshift)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
for target in "${targets[@]}"; do
    build_binary "$target"
    name=shapeshift-${package_id##*[#@]}-$target
    binary_path=${CARGO_TARGET_DIR:-target}/$target/${profile/#dev/debug}/shapeshift
    mkdir "$staging_directory/$name"
    cp -r README.md CHANGELOG.md CONTRIBUTING.md LICENSE-* configs scenarios docs journal packaging "$staging_directory/$name"
    if [[ $target == *windows* ]]; then
        x86_64-w64-mingw32-strip -o "$staging_directory/$name/shapeshift.exe" "$binary_path.exe"
        (cd "$staging_directory" && zip --quiet --recurse-paths "$name.zip" "$name")
        archive_name=$name.zip
    else
        "${target%%-*}-linux-gnu-strip" --strip-debug -o "$staging_directory/$name/shapeshift" "$binary_path"
        archive_name=$name.tar.gz
        tar --create --gzip --owner 0 --group 0 --file "$staging_directory/$archive_name" --directory "$staging_directory" "$name"
    fi
    mv "$staging_directory/$archive_name" "$output_directory"
    (cd "$output_directory" && sha256sum "$archive_name" | tee "$archive_name.sha256")
done
