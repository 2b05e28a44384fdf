"""Compares the tokens of `shapeshift prepare` with those of transformers, and checks which files it reads and writes."""

import json
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest
from imported_models import (
    PARAGRAPH,
    TRANSFORMERS,
    read_tokens,
    save_byte_level_tokenizer,
    save_llama_tokenizer,
    update_json,
    write_files,
)
from running_cluster import run_command, try_command

DOCUMENTS = [
    PARAGRAPH,
    " A stage</s>A model<s> and<pad> stages",
    PARAGRAPH * 3000,
    "模型。\n" * 20_000,
    "stages.\n" * 20_000,
]
JSON_LINES = '{"text": "first"}\n{"text": null}\n{"text": "second"}\n'


def save_tokenizer_with_map(directory: Path) -> None:
    save_llama_tokenizer(directory, eos_token="</s>")
    update_json(directory / "special_tokens_map.json", eos_token={"content": "<pad>"})


TOKENIZER_WRITERS: dict[str, Callable[[Path], object]] = {
    "llama": partial(save_llama_tokenizer, legacy=False, eos_token="</s>"),
    "llama_defaults": save_llama_tokenizer,
    "llama_legacy": partial(save_llama_tokenizer, legacy=True, pad_token="<pad>"),
    "llama_without_prefix": partial(save_llama_tokenizer, add_prefix_space=False),
    "appended_eos": partial(save_llama_tokenizer, template="<s> $A </s>", eos_token="</s>"),
    "prepend_normalizer": partial(save_llama_tokenizer, tokenizer_class="PreTrainedTokenizerFast", eos_token="</s>"),
    "special_tokens_map": save_tokenizer_with_map,
    "added_tokens_decoder": partial(
        save_llama_tokenizer, added_tokens_decoder={"3": {"content": "<pad>", "special": True, "rstrip": True}}
    ),
    "byte_level": partial(save_byte_level_tokenizer, tokenizer_class="PreTrainedTokenizerFast"),
    "byte_level_llama": partial(save_byte_level_tokenizer, tokenizer_class="LlamaTokenizerFast"),
    "gpt2": partial(save_byte_level_tokenizer, tokenizer_class="GPT2Tokenizer"),
}


def prepare_corpus(corpus: Path, *options: object) -> tuple[list[int], str]:
    """Returns every token of `corpus`, and the printed summary."""
    output_directory, validation_file = corpus.with_name(f"dataset-{corpus.name}"), corpus.with_name("validation.txt")
    validation_file.write_text(PARAGRAPH)
    arguments = ["--corpus", corpus, "--validation-corpus", validation_file, "--output", output_directory, *options]
    summary = run_command("prepare", *arguments).stderr
    return read_tokens(output_directory, "training"), summary


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("name", TOKENIZER_WRITERS)
def test_tokens_equal_those_of_transformers(tmp_path: Path, name: str) -> None:
    TOKENIZER_WRITERS[name](tmp_path / "model")
    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model")
    records = "".join(json.dumps({"text": text}) + "\n" for text in DOCUMENTS)
    write_files(tmp_path / "corpus", {"a.jsonl": records, "b.txt": "".join(DOCUMENTS)})
    expected: list[int] = []
    for text in [*DOCUMENTS, "".join(DOCUMENTS)]:
        expected += tokenizer.encode(text)
        expected += [tokenizer.eos_token_id] * (expected[-1] != tokenizer.eos_token_id)
    tokens, _ = prepare_corpus(tmp_path / "corpus", "--tokenizer", tmp_path / "model")
    for start in range(0, max(len(tokens), len(expected)), 16):
        assert tokens[start : start + 16] == expected[start : start + 16], f"token index {start}"


@pytest.mark.parametrize(
    "name", ["a.jl", "a.jsonlines", "a.jsonl.1", "a.jsonl-00000-of-00010", "part-0", "a.jsonl.txt"]
)
def test_json_lines_are_recognized(tmp_path: Path, name: str) -> None:
    write_files(tmp_path, {name: JSON_LINES})
    tokens, summary = prepare_corpus(tmp_path / name)
    assert bytes(tokens) == b"first\nsecond\n"
    assert f'Read for training as JSON Lines: "{tmp_path / name}"' in summary
    assert "Documents: 3 read, 1 skipped" in summary


def test_directory_keeps_posts_and_paragraphs_and_reports_skipped_files(tmp_path: Path) -> None:
    corpus = tmp_path / "corpus"
    write_files(
        corpus, {"_posts/a.md": PARAGRAPH, ".git/HEAD": "x", "_SUCCESS": "x", "b.jl": "f(x) = x", "test/c": "y"}
    )
    tokens, summary = prepare_corpus(corpus, "--validation-corpus", corpus / "_posts/../test")
    assert bytes(tokens).decode() == PARAGRAPH + "f(x) = x\n"
    for reason, name in [("hidden", ".git"), ("metadata", "_SUCCESS"), ("validation data", "test/c")]:
        assert f'as {reason}: "{corpus / name}"' in summary


@pytest.mark.parametrize(("training", "validation"), [(".", "b"), ("a", ".")])
def test_overlapping_corpora_give_disjoint_splits(tmp_path: Path, training: str, validation: str) -> None:
    corpus, output_directory = tmp_path / "corpus", tmp_path / "dataset"
    write_files(corpus, {"a": "training", "b": "validation"})
    options = ["--corpus", corpus / training, "--validation-corpus", corpus / validation]
    run_command("prepare", *options, "--output", output_directory)
    for split in ["training", "validation"]:
        assert bytes(read_tokens(output_directory, split)).decode() == split + "\n"


def test_output_replaces_no_foreign_file_or_other_dataset(tmp_path: Path) -> None:
    save_llama_tokenizer(tmp_path / "model")
    write_files(
        tmp_path, {"a": PARAGRAPH, "b": PARAGRAPH * 2, "site/manifest.json": "{}", "other/tokenizer.json": "{}"}
    )
    command = ["prepare", "--tokenizer", tmp_path / "model", "--output"]
    run_command(*command, tmp_path / "dataset", "--corpus", tmp_path / "a")
    for name in ["site", "other", "dataset"]:
        files = read_files(tmp_path / name)
        result = try_command(*command, tmp_path / name, "--corpus", tmp_path / "b")
        assert result.returncode == 1
        assert "choose another output directory" in result.stderr
        assert read_files(tmp_path / name) == files

    # The same command restores a damaged copy.
    next((tmp_path / "dataset").glob("*.tokens")).write_text("corrupt")
    run_command(*command, tmp_path / "dataset", "--corpus", tmp_path / "a")
    assert read_files(tmp_path / "dataset") == files
