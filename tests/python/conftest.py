"""Selects the dev profile's binary for the tests. The benchmarks, whose harness they share, default to the release one."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, sync_playwright

os.environ.setdefault("SHAPESHIFT_BINARY", str(Path(__file__).parents[2] / "target/debug/shapeshift"))


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    executable = os.environ.get("CHROMIUM_BINARY") or shutil.which("chromium")
    assert executable, "chromium is not on PATH and CHROMIUM_BINARY is not set"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)
