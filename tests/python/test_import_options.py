"""An import applies or refuses each option, and its run keeps the model's tokenizer, weights and context limit."""

import shutil
import tomllib
from pathlib import Path

import pytest
from imported_models import save_byte_level_tokenizer, save_llama_tokenizer, save_model, update_json
from local_cluster import run_cluster
from running_cluster import run_command, try_command


@pytest.fixture(autouse=True)
def create_model(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    save_model(Path("model"), vocab_size=400, max_position_embeddings=100)
    save_llama_tokenizer(Path("model"))


@pytest.mark.parametrize("has_record", [True, False])
def test_init_refuses_another_tokenizer(has_record: bool) -> None:
    run_command("import", "model", "--stages=2", "--output=stages")
    config_path = Path(shutil.copy("stages/config.toml", "run.toml"))
    if not has_record:
        # Release 0.3.0 wrote no such table.
        tables = config_path.read_text().split("\n\n")
        config_path = Path("stages/config.toml")
        config_path.write_text("\n\n".join(table for table in tables if not table.startswith("[imported_model]")))
    save_byte_level_tokenizer(Path("other"))
    keys = [run_command("keygen", "--output", f"{index}.key").stdout.strip() for index in range(3)]
    members = [option for key in keys for option in [f"--founder={key}", f"--voter={key}@127.0.0.1:9"]]
    for index, options in enumerate([[], ["--tokenizer=other"], ["--tokenizer=stages"]]):
        run_command("prepare", *options, "--corpus=model/tokenizer.json", "--format=text", f"--output=dataset-{index}")
        result = try_command("init", *members, "--config", config_path, f"--dataset=dataset-{index}")
        assert ("has another vocabulary" in result.stderr, result.returncode) == (
            (True, 1) if index < 2 else (False, 0)
        )


@pytest.mark.parametrize("command", ["local", "reference"])
def test_run_refuses_another_tokenizer(command: str) -> None:
    save_byte_level_tokenizer(Path("other"))
    result = try_command(command, "--import=model", "--tokenizer=other", "--stages=2", "--data-dir=data")
    assert "has another vocabulary" in result.stderr


def test_model_settings_are_applied_or_refused() -> None:
    command = ["import", "model", "--stages=2", "--config=run.toml", "--output=stages"]
    for setting in ["boundary_width = 8", "embedding_width = 16", "rope_theta = 500.0", "width = 64"]:
        Path("run.toml").write_text(f"model.{setting}")
        result = try_command(*command)
        assert result.returncode == 1
        assert f"model.{setting.split()[0]} is" in result.stderr
    Path("run.toml").write_text('model = { block_layout = "even", width = 32 }')
    run_command(*command, "--context-length=50", "--batch-tokens=150")
    config = tomllib.loads(Path("stages/config.toml").read_text())
    assert (config["model"]["block_layout"], config["training"]["batch_tokens"]) == ("even", 150)


def test_resumption_refuses_another_model_or_context() -> None:
    command = ["local", "--data-dir=data", "--stages=2", "--replicas=2", "--time-limit=1s"]
    run_command(*command, "--import=model")
    for name in ["copy", "weights", "shape", "template", "map"]:
        shutil.copytree("model", name)
    save_model(Path("weights"), vocab_size=400, max_position_embeddings=100, initializer_range=0.1)
    update_json(Path("shape/config.json"), rms_norm_eps=0.1)
    update_json(Path("template/tokenizer_config.json"), chat_template="a")
    update_json(Path("map/special_tokens_map.json"), eos_token="<pad>")
    Path("run.toml").write_text("model.sequence_length = 50")
    for option, expected_error in [
        ("--import=weights", "in its weights"),
        ("--import=shape", "in its shape"),
        ("--import=template", "in tokenizer_config.json"),
        ("--import=map", "in special_tokens_map.json"),
        ("--import=missing", "invalid --import"),
        ("--config=run.toml", "model.sequence_length is 100, not 50"),
    ]:
        assert expected_error in try_command(*command, option).stderr
    run_command(*command, "--import=copy")
    run_command("import", "copy", "--stages=2", "--output=stages")
    run_command(*command, "--import=copy", "--config=stages/config.toml")
    shutil.rmtree("model")
    run_command(*command, "--import=model")


def test_resumption_compares_the_corpus_after_the_import_is_deleted() -> None:
    for name in ["first", "second"]:
        Path(f"{name}.txt").write_text(f"The {name} corpus.\n" * 2000)
    command = ["local", "--data-dir=data", "--stages=2", "--replicas=2", "--import=model", "--steps=1"]
    run_command(*command, "--batch-tokens=200", "--corpus=first.txt")
    shutil.rmtree("data/import")
    run_command(*command, "--corpus=first.txt")
    assert "the tokens differ" in try_command(*command, "--corpus=second.txt").stderr


def test_proposal_cannot_exceed_the_context_limit(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 0, "--import", "model", "--context-length=32") as cluster:
        command = ["propose", "configure", "--data-dir", cluster.directory]
        assert "max_position_embeddings (100)" in try_command(*command, "model.sequence_length=128").stderr
        run_command(*command, "model.sequence_length=64")


def test_node_refuses_an_import_that_its_genesis_lacks() -> None:
    run_command("import", "model", "--stages=2", "--output=stages")
    run_command("prepare", "--output=dataset")
    keys = [run_command("keygen", "--output", f"{index}.key").stdout.strip() for index in range(3)]
    members = [option for key in keys for option in [f"--founder={key}", f"--voter={key}@127.0.0.1:9"]]
    run_command("init", *members, "--dataset=dataset")
    options = ["--data-dir=node", "--key=0.key", "--genesis=genesis.json", "--dataset=dataset", "--import=stages"]
    result = try_command("node", *options, timeout_seconds=20)
    assert (result.returncode, "no imported_digests" in result.stderr) == (2, True)


def test_export_replaces_no_snapshot_checkpoint_or_imported_stage(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 0, "--import", "model", "--context-length=32") as cluster:
        run_command("propose", "checkpoint", "--data-dir", cluster.directory)
        node_directory = cluster.directory / "node-000"
        cluster.wait_until("a checkpoint", lambda: list(node_directory.glob("state/checkpoint-*.archive")))
    Path("link").symlink_to(next(node_directory.glob("state/stage-*.safetensors")))
    for pattern in ["node-000/state/stage-*.safetensors", "node-000/state/checkpoint-*.archive", "import/stage-1.*"]:
        path = next(cluster.directory.glob(pattern))
        contents = path.read_bytes()
        result = try_command("export-stage", "--data-dir", node_directory, "--output", path)
        assert "is not an exported stage" in result.stderr, pattern
        assert path.read_bytes() == contents
    assert try_command("export-stage", "--data-dir", node_directory, "--output=link").returncode == 1
    for _ in range(2):
        run_command("export-stage", "--data-dir", node_directory, "--output=stage.safetensors")


def test_import_refuses_a_declared_token_that_its_tokenizer_lacks() -> None:
    update_json(Path("model/added_tokens.json"), **{"<|im_start|>": 399})
    assert 'lacks ["<|im_start|>"]' in try_command("import", "model", "--stages=2", "--output=stages").stderr


def test_released_run_refuses_a_context_above_the_limit() -> None:
    shutil.unpack_archive(Path(__file__).parents[1] / "fixtures/v1/imported.tar.gz", "released", filter="data")
    command = ["propose", "configure", "--genesis=released/cluster/genesis.json"]
    command += [f"--key={min(Path('released/cluster/founders').iterdir())}"]
    assert "as --import" in try_command(*command, "model.sequence_length=64").stderr
    run_command(*command, "model.sequence_length=8")
    for options in [[], ["--from-step=100"]]:
        result = try_command(*command, "model.sequence_length=128", "--import=model", *options)
        assert (result.returncode, "max_position_embeddings (100)" in result.stderr) == (1, True)
    run_command(*command, "model.sequence_length=64", "--import=model")
    shutil.copy("model/config.json", "released/cluster/import")
    result = try_command("propose", "configure", "--data-dir=released/cluster", "model.sequence_length=128")
    assert (result.returncode, "max_position_embeddings (100)" in result.stderr) == (1, True), result.stderr
