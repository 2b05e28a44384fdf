"""The settings that `init` writes into a genesis by default."""

import json
from pathlib import Path

import pytest
from running_cluster import run_command, try_command


def test_init_guards_every_stage(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    run_command("prepare", "--output=dataset")
    keys = [run_command("keygen", "--output", f"{index}.key").stdout.strip() for index in range(3)]
    members = [option for key in keys for option in [f"--founder={key}", f"--voter={key}@127.0.0.1:9"]]
    run_command("init", *members, "--dataset=dataset")
    config = json.loads(Path("genesis.json").read_text())["config"]
    assert config["model"]["stage_count"] > 2
    assert config["placement"].get("unguarded_stages") == []
    command = ["invite", "--genesis=genesis.json", "--key=0.key"]
    result = try_command(*command)
    assert (result.returncode, result.stdout) == (1, "")
    assert "placement.unguarded_stages is []" in result.stderr
    run_command(*command, "--vetted", keys[0])
    run_command("invite", "--genesis=genesis.json", "--operator-key=0.key")
