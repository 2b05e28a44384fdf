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
    if [[ -x .venv/bin/python ]]; then
        echo "Updating .venv" >&2
    elif command -v micromamba >/dev/null; then
        # PyPI's torch for Linux needs several gigabytes of CUDA libraries, and the tests use only the CPU.
        micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge \
            python=3.12 pip 'pytorch=*=cpu_generic*' >&2
    else
        python3 -m venv .venv >&2
    fi
    .venv/bin/python -m pip install --quiet --disable-pip-version-check --no-cache-dir -r requirements-dev.txt >&2
    cp requirements-dev.txt .venv/installed-requirements.txt
fi
echo "$PWD/.venv/bin/python"
