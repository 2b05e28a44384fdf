"""Starts a cluster from a small Hugging Face model, compares it with transformers, and continues its training."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from local_cluster import BINARY, TIMEOUT_SECONDS, run_cluster

PROBE_TEXT = b"A pipeline divides a model into stages, and each stage passes its activations"
PROBE_SHAPE = (2, 32)


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)


def save_model(directory: Path) -> Any:
    library: Any = transformers
    torch.manual_seed(0)
    shape = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 4, "num_key_value_heads": 2}
    config = library.LlamaConfig(vocab_size=256, num_hidden_layers=3, initializer_range=0.2, **shape)
    model = library.LlamaForCausalLM(config)
    model.save_pretrained(directory)
    return model


def test_imported_model_is_served_and_trained(tmp_path: Path) -> None:
    model = save_model(tmp_path / "model")
    tokens = torch.tensor(list(PROBE_TEXT))
    inputs, targets = tokens[:64].view(PROBE_SHAPE), tokens[1:65]
    expected = -torch.nn.functional.cross_entropy(model(inputs).logits.flatten(0, 1), targets, reduction="none")

    options = ["--import", tmp_path / "model", "--context-length", 64]
    with run_cluster(tmp_path, 0, *map(str, options)) as cluster:
        cluster.wait_until("a rotation", lambda: cluster.run_json_command("status", "--json")["rotation_count"])
        # A node outside stage 0 has received its stage over the network, and probes through a gateway.
        result = run_command("probe", "--json", "--data-dir", cluster.data_directory / "node-008")
        assert json.loads(result.stdout)["log_probabilities"] == pytest.approx(expected.tolist(), abs=1e-3)

    report_file = tmp_path / "report.json"
    result = run_command(
        "local", "--data-dir", cluster.data_directory, *options, "--steps", 20, "--report", report_file
    )
    assert result.returncode == 0, result.stderr
    report = json.loads(report_file.read_text())
    assert report["validation_loss"] < report["loss_curve"][0] - 1
    usage = json.loads(run_command("usage", "--json", "--data-dir", cluster.data_directory).stdout)
    assert sum(row["training_tokens"] for row in usage["volunteers"]) == 3 * report["saved_tokens"]


def test_import_writes_a_configuration_that_init_accepts(tmp_path: Path) -> None:
    save_model(tmp_path / "model")
    assert run_command("import", tmp_path / "model", "--stages", 4, "--output", tmp_path / "stages").returncode == 0
    assert run_command("prepare", "--output", tmp_path / "dataset").returncode == 0
    keys = [run_command("keygen", "--output", tmp_path / f"{index}.key").stdout.strip() for index in range(6)]
    arguments = [f"--founder={key}" for key in keys[:3]] + [f"--voter={key}@127.0.0.1:9" for key in keys[3:]]
    arguments += [f"--config={tmp_path}/stages/config.toml", f"--dataset={tmp_path}/dataset"]
    result = run_command("init", *arguments, "--stages", 5, "--output", tmp_path / "genesis.json")
    assert "imported_digests" in result.stderr
    result = run_command("init", *arguments, "--output", tmp_path / "genesis.json")
    assert result.returncode == 0, result.stderr
    assert len(json.loads((tmp_path / "genesis.json").read_text())["config"]["imported_digests"]) == 4
