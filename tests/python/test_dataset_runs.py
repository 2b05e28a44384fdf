"""Runs on conversations."""

import json
import struct
from pathlib import Path

import pytest
from imported_models import save_byte_level_tokenizer
from local_cluster import SMALL_MODEL_SHAPE, run_cluster
from running_cluster import run_command


def write_conversations(path: Path, prompt: str, reply: str, record_count: int) -> Path:
    messages = [{"role": "user", "content": prompt}, {"role": "assistant", "content": reply}]
    path.write_text(f"{json.dumps({'messages': messages})}\n" * record_count)
    return path


def test_generate_ends_a_chat_reply_where_the_api_does(tmp_path: Path) -> None:
    corpus = write_conversations(tmp_path / "chat.jsonl", "Hi", "Hello.", 2000)
    with run_cluster(tmp_path, 60, f"--corpus={corpus}") as cluster:
        cluster.wait_until("the last step", lambda: cluster.fetch_overview()["saved_step"] == 60)
        command = ["generate", "--data-dir", cluster.directory, "--temperature=0", "--max-tokens=60"]
        assert run_command(*command, "User: Hi\nAssistant:").stdout.startswith(" Hello.\nUser:")
        assert run_command(*command, "--chat", "Hi").stdout == " Hello.\n"


@pytest.mark.parametrize("command", ["local", "reference"])
def test_step_without_targets_has_no_loss(tmp_path: Path, command: str) -> None:
    corpus = write_conversations(tmp_path / "chat.jsonl", "question " * 50, "Hello.", 40)
    (tmp_path / "run.toml").write_text(SMALL_MODEL_SHAPE + "[checkpoints]\ninterval_steps = 1\nperiodic_count = 12\n")
    options = [f"--config={tmp_path}/run.toml", f"--corpus={corpus}", f"--report={tmp_path}/report.json", "--seed=1"]
    run_command(command, "--data-dir", tmp_path / "data", "--stages=2", "--steps=12", "--batch-tokens=128", *options)
    losses = json.loads((tmp_path / "report.json").read_text())["loss_curve"]
    assert {None if loss is None else loss > 0 for loss in losses} == {None, True}
    if command == "local":
        checkpoints = json.loads(run_command("status", "--json", "--data-dir", tmp_path / "data").stdout)["checkpoints"]
        assert checkpoints
        # The report has the shortest decimal of each f32, whereas the status widens it to f64.
        for item in checkpoints:
            pair = [item["training_loss"], losses[item["step"] - 1]]
            assert item["step"] == 0 or len({loss and struct.pack("f", loss) for loss in pair}) == 1, pair


def test_run_without_validation_targets_ends_successfully(tmp_path: Path) -> None:
    template = "{% for message in messages %}{{ message.content }}{% endfor %}"
    # An `eos_token` would end each empty reply, and be its target.
    save_byte_level_tokenizer(tmp_path / "model", chat_template=template, eos_token=None)
    (tmp_path / "run.toml").write_text(SMALL_MODEL_SHAPE)
    options = ["--corpus", write_conversations(tmp_path / "chat.jsonl", "Hi", "Hello.", 100)]
    options += ["--validation-corpus", write_conversations(tmp_path / "empty.jsonl", "Hi", "", 100)]
    options += [f"--tokenizer={tmp_path}/model", f"--config={tmp_path}/run.toml", f"--data-dir={tmp_path}/data"]
    result = run_command("local", "--stages=2", "--steps=1", "--batch-tokens=128", *options)
    assert "warning: no validation loss" in result.stdout + result.stderr
