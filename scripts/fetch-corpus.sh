#!/usr/bin/env bash
# Downloads the benchmark corpus: the GNU Collaborative International Dictionary of English (GPL), 40 MB of text, from
# Debian's dict-gcide package. It needs apt-get and dpkg-deb, but not root. The text is not valid UTF-8.
#
# Usage: scripts/fetch-corpus.sh [OUTPUT_FILE]    (default: corpus/gcide.txt)
set -euo pipefail

output_file=${1:-corpus/gcide.txt}
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT

(cd "$temporary_directory" && apt-get download dict-gcide && dpkg-deb --extract dict-gcide_*.deb package)
gzip --decompress --stdout "$temporary_directory/package/usr/share/dictd/gcide.dict.dz" >"$temporary_directory/gcide.txt"
mkdir -p "$(dirname "$output_file")"
mv "$temporary_directory/gcide.txt" "$output_file"
echo "Wrote $(wc -c <"$output_file") bytes to $output_file"
