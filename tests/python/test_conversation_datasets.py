"""What `prepare` takes from a corpus of JSON records, and how a run trains on conversations and switches to them."""

import json
import math
import random
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from imported_models import (
    PARAGRAPH,
    TRANSFORMERS,
    read_tokens,
    save_byte_level_tokenizer,
    update_json,
    write_files,
)
from local_cluster import SMALL_MODEL_SHAPE, LocalCluster, fetch_text, run_cluster
from running_cluster import run_command, try_command

MESSAGES = [{"role": "user", "content": "a"}, {"role": "assistant", "content": "b"}]
TEMPLATE = "{% for message in messages %}{{ message.content }}<s>{% endfor %}"


@pytest.fixture(autouse=True)
def change_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def write_records(name: str, records: list[object]) -> str:
    Path(name).write_text("".join(f"{json.dumps(record)}\n" for record in records))
    return name


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ({"system": "Be brief.", "messages": MESSAGES}, "system is not supported beside messages"),
        (
            {"messages": [MESSAGES[0], {"role": "assistant", "content": [{"type": "text", "text": "b", "weight": 0}]}]},
            "messages[1]: weight of a content part is not supported",
        ),
        ({"messages": [{"role": "system", "content": "c"}, *MESSAGES]}, "messages[0]: content would be ignored"),
    ],
)
def test_field_that_would_be_dropped_is_refused(record: object, expected: str) -> None:
    template = TEMPLATE.replace("in messages", "in messages if message.role != 'system'")
    save_byte_level_tokenizer(Path("model"), chat_template=template)
    corpus = write_records("chat.jsonl", [record] * 2)
    assert expected in try_command("prepare", "--corpus", corpus, "--tokenizer=model", "--output=dataset").stderr


@pytest.mark.parametrize("value", ["NaN", r'"\ud83d"', "1e999"])
@pytest.mark.parametrize("name", ["part-00000", "part.jsonl"])
def test_undecodable_value_in_an_unused_field_is_ignored(name: str, value: str) -> None:
    write_files(Path(), {name: f'{{"score": {value}, "text": "abc"}}\n' * 2})
    run_command("prepare", "--corpus", name, "--validation-corpus", name, "--output=dataset")
    assert bytes(read_tokens(Path("dataset"), "training")) == b"abc\n" * 2


def test_repair_without_the_manifest_keeps_the_template_time(monkeypatch: pytest.MonkeyPatch) -> None:
    save_byte_level_tokenizer(Path("model"), chat_template="{{ strftime_now('%d %b %Y') }}" + TEMPLATE)
    corpus = write_records("chat.jsonl", [{"messages": MESSAGES}] * 2)
    manifests = []
    # The two zones are 26 hours apart.
    for zone in ["AAA+12", "BBB-14"]:
        monkeypatch.setenv("TZ", zone)
        run_command("prepare", "--corpus", corpus, "--tokenizer=model", "--output=dataset")
        manifests.append(Path("dataset/manifest.json").read_text())
        Path("dataset/manifest.json").unlink()
    assert manifests[0] == manifests[1]


@pytest.mark.parametrize(
    ("model_type", "version", "is_applied"),
    [("mistral", "4.43.0", True), ("mistral", "5.1.0", False), ("llama", "4.43.0", False)],
)
def test_fix_mistral_regex_gives_the_tokens_of_transformers(model_type: str, version: str, is_applied: bool) -> None:
    save_byte_level_tokenizer(Path("model"), tokenizer_class="PreTrainedTokenizerFast")
    model = json.loads(Path("model/tokenizer.json").read_text())["model"]
    for name in ["aB", *(f"unused{index}" for index in range(100_000))]:
        model["vocab"][name] = len(model["vocab"])
    model["merges"].insert(0, ["a", "B"])
    update_json(Path("model/tokenizer.json"), model=model)
    update_json(Path("model/tokenizer_config.json"), fix_mistral_regex=True)
    update_json(Path("model/config.json"), model_type=model_type, transformers_version=version)
    text = f"aB {PARAGRAPH}"
    corpus = write_records("text.jsonl", [{"text": text}])
    run_command("prepare", "--corpus", corpus, "--validation-corpus", corpus, "--tokenizer=model", "--output=dataset")
    expected = TRANSFORMERS.AutoTokenizer.from_pretrained("model").encode(text)
    assert read_tokens(Path("dataset"), "training")[:-1] == expected
    assert (model["vocab"]["aB"] not in expected) == is_applied


@pytest.mark.parametrize("command", ["reference", "local"])
def test_masks_hide_the_preceding_conversation(command: str) -> None:
    """A reply repeats that of the preceding conversation, which only a model without masks can learn."""
    save_byte_level_tokenizer(Path("model"), chat_template=TEMPLATE)
    letters = random.Random(1).choices("ABCDEFGH", k=100)
    replies = [{"role": "assistant", "content": letter} for letter in letters for _ in range(100)]
    corpus = write_records("chat.jsonl", [{"messages": [MESSAGES[0], reply]} for reply in replies])
    write_files(Path(), {"config.toml": f"{SMALL_MODEL_SHAPE}document_separator = 'auto'"})
    options = ["--config=config.toml", "--stages=2", "--steps=60", "--batch-tokens=2048", "--seed=1"]
    options += ["--data-dir=cluster", "--replicas=2"] if command == "local" else []
    run_command(command, *options, "--corpus", corpus, "--tokenizer=model", "--report=report.json")
    losses = json.loads(Path("report.json").read_text())["loss_curve"][-10:]
    # Half of the targets are letters.
    assert sum(losses) / len(losses) == pytest.approx(math.log(8) / 2, rel=0.2)


def count_prompt_tokens(cluster: LocalCluster) -> int | None:
    """Returns `None` while the API is unavailable."""
    body = json.dumps({"messages": MESSAGES[:1], "max_tokens": 1}).encode()
    headers = {"Authorization": f"Bearer {cluster.read_api_key()}", "Content-Type": "application/json"}
    try:
        answer = fetch_text(urllib.request.Request(f"{cluster.url}/v1/chat/completions", body, headers))
    except urllib.error.HTTPError:
        return None
    return int(json.loads(answer)["usage"]["prompt_tokens"])


def test_run_switches_to_other_conversations_and_back(tmp_path: Path) -> None:
    save_byte_level_tokenizer(Path("model"), chat_template=TEMPLATE)
    write_records("chat.jsonl", [{"messages": MESSAGES}] * 2000)
    write_files(Path(), {"other.jinja": TEMPLATE.replace("<s>", "<s>" * 3)})
    run_command("prepare", "--corpus=chat.jsonl", "--tokenizer=model", "--chat-template=other.jinja", "--output=stored")
    # As in a snapshot of the Hugging Face cache, each file is a relative link.
    Path("second").mkdir()
    for path in Path("stored").iterdir():
        Path("second", path.name).symlink_to(f"../{path}")
    with run_cluster(tmp_path, 1, "--corpus=chat.jsonl", "--tokenizer=model") as cluster:

        def switch_dataset(directory: Path, expected_count: int) -> None:
            run_command("propose", "dataset", directory, "--data-dir", cluster.directory)
            cluster.wait_until(f"{expected_count} tokens", lambda: count_prompt_tokens(cluster) == expected_count)

        switch_dataset(Path("second"), 4)
        [manifest_path] = cluster.directory.glob("dataset/*/manifest.json")
        assert manifest_path.stat().st_mode == Path("stored/manifest.json").stat().st_mode
        assert read_tokens(manifest_path.parent, "training") == read_tokens(Path("stored"), "training")
        switch_dataset(cluster.directory / "dataset", 2)
