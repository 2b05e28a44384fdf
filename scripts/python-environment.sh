#!/usr/bin/env bash
# Prints the path of a Python interpreter that has the packages of requirements-dev.txt.
# Uses $SHAPESHIFT_PYTHON if it is set; otherwise creates or updates .venv in the repository.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -n ${SHAPESHIFT_PYTHON:-} ]]; then
    echo "$SHAPESHIFT_PYTHON"
    exit
fi
if ! cmp --silent requirements-dev.txt .venv/installed-requirements.txt; then
    python3 -m venv .venv >&2
    .venv/bin/python -m pip install --quiet --disable-pip-version-check --no-cache-dir -r requirements-dev.txt >&2
    cp requirements-dev.txt .venv/installed-requirements.txt
fi
echo "$PWD/.venv/bin/python"
