"""Runs on conversations."""

import json
from pathlib import Path

import pytest
from local_cluster import run_cluster
from running_cluster import run_command, try_command


def write_conversations(path: Path, prompt: str, reply: str, record_count: int) -> Path:
    messages = [{"role": "user", "content": prompt}, {"role": "assistant", "content": reply}]
    path.write_text(f"{json.dumps({'messages': messages})}\n" * record_count)
    return path


def test_run_of_an_earlier_protocol_version_takes_only_its_own_format(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    command = ["prepare", "--corpus", write_conversations(tmp_path / "chat.jsonl", "Hi", "Hello.", 100), "--output"]
    run_command(*command, tmp_path / "new")
    monkeypatch.setenv("SHAPESHIFT_MAX_PROTOCOL_VERSION", "33")
    run_command(*command, tmp_path / "old")
    assert json.loads((tmp_path / "old/manifest.json").read_text())["format_version"] == 2
    with run_cluster(tmp_path, 1) as cluster:
        proposal = ["propose", "dataset", "--data-dir", cluster.directory]
        assert "needs protocol version 34" in try_command(*proposal, tmp_path / "new").stderr
        run_command(*proposal, tmp_path / "old")
    monkeypatch.delenv("SHAPESHIFT_MAX_PROTOCOL_VERSION")
    run_command(*command, tmp_path / "old")
