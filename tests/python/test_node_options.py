"""An invalid option of `shapeshift node` gives the exit code on which the service does not restart."""

from pathlib import Path

import pytest
from running_cluster import try_command


@pytest.mark.parametrize(
    ("options", "expected_code"),
    [
        (["--invite=TOKEN"], 2),
        (["--dataset-url=ftp://127.0.0.1/dataset"], 2),
        (["--dataset-url=s3://bucket/prefix"], 2),
        # A file may appear later, for example when its file system is mounted.
        (["--dataset-url=s3://bucket/prefix", "--s3-config=missing.toml"], 1),
    ],
)
def test_exit_code_tells_whether_a_restart_can_help(tmp_path: Path, options: list[str], expected_code: int) -> None:
    assert try_command("node", "--data-dir", tmp_path / "node", *options).returncode == expected_code
