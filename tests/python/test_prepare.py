"""Compares the tokens of `shapeshift prepare` with those of transformers, and checks which files it reads and writes."""

import json
import os
import random
from collections.abc import Callable
from functools import partial
from pathlib import Path
from string import ascii_letters

import pytest
from imported_models import (
    PARAGRAPH,
    TOKENIZERS,
    TRANSFORMERS,
    read_tokens,
    save_byte_level_tokenizer,
    save_llama_tokenizer,
    save_tokenizer,
    update_json,
    write_files,
)
from running_cluster import run_command, try_command

DOCUMENTS = [
    PARAGRAPH,
    " A stage</s>A model<s> and<pad> stages",
    PARAGRAPH * 3000,
    "模型。\n" * 20_000,
    "模型。" * 20_000,
    "stages.\n" * 20_000,
]
JSON_LINES = '{"text": "first"}\n{"text": null}\n{"text": "second"}\n'


def save_tokenizer_with_map(directory: Path) -> None:
    save_llama_tokenizer(directory, eos_token="</s>")
    update_json(directory / "special_tokens_map.json", eos_token={"content": "<pad>"})


def save_tokenizer_without_class(directory: Path) -> None:
    """Writes the layout of GPT-2's published files."""
    save_byte_level_tokenizer(directory)
    definition = (directory / "tokenizer.json").read_text().replace('"</s>"', '"<|endoftext|>"')
    files = {"tokenizer.json": definition, "tokenizer_config.json": "{}", "config.json": '{"model_type": "gpt2"}'}
    write_files(directory, files)


def save_unigram_tokenizer(directory: Path, **settings: object) -> None:
    names = (
        ["<pad>", "</s>", "<unk>", "<s>"]
        if settings["tokenizer_class"] == "T5Tokenizer"
        else ["<s>", "<pad>", "</s>", "<unk>"]
    )
    pieces = [*names, "▁", "▁stage", *sorted(set("".join(DOCUMENTS)) - {" "})]
    model = TOKENIZERS.models.Unigram([(piece, -1.0) for piece in pieces], names.index("<unk>"))
    tokenizer = TOKENIZERS.Tokenizer(model)
    tokenizer.pre_tokenizer = TOKENIZERS.pre_tokenizers.Metaspace()
    tokenizer.add_special_tokens(names)
    save_tokenizer(directory, tokenizer, settings)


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
    "gpt2_by_model_type": save_tokenizer_without_class,
    "gpt_neox": partial(save_byte_level_tokenizer, tokenizer_class="GPTNeoXTokenizer"),
    "cohere": partial(save_byte_level_tokenizer, tokenizer_class="CohereTokenizer"),
    "qwen2": partial(save_byte_level_tokenizer, tokenizer_class="Qwen2Tokenizer"),
    "roberta": partial(save_byte_level_tokenizer, tokenizer_class="RobertaTokenizer", pad_token=None),
    "code_llama": partial(save_llama_tokenizer, tokenizer_class="CodeLlamaTokenizer", legacy=True),
    "gemma": partial(save_llama_tokenizer, tokenizer_class="GemmaTokenizer", eos_token="</s>"),
    "split_special_tokens": partial(save_llama_tokenizer, split_special_tokens=True),
    "t5": partial(save_unigram_tokenizer, tokenizer_class="T5Tokenizer", extra_ids=0),
    "xlm_roberta": partial(save_unigram_tokenizer, tokenizer_class="XLMRobertaTokenizer"),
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


@pytest.mark.parametrize("separator", ["", "\n\n", "\n\u3000\u3000"])
def test_cuts_in_text_without_spaces_keep_the_tokens(tmp_path: Path, separator: str) -> None:
    text = "".join(f"{'模型训练数据'[index % 5 :] * (index % 3 + 1)}。{separator}" for index in range(20_000)) + "\n"
    tokenizer, pre_tokenizers = TOKENIZERS.Tokenizer(TOKENIZERS.models.BPE()), TOKENIZERS.pre_tokenizers
    pattern = TOKENIZERS.Regex(r"[^\n\p{L}]?\p{L}+|[^\s\p{L}]+\n*|\s*\n+|\s+")
    steps = [pre_tokenizers.Split(pattern, "isolated"), pre_tokenizers.ByteLevel(False, use_regex=False)]
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    tokenizer.train_from_iterator([text], TOKENIZERS.trainers.BpeTrainer(initial_alphabet=alphabet))
    save_tokenizer(tmp_path / "model", tokenizer, {})
    write_files(tmp_path, {"a.txt": text})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    assert tokens == tokenizer.encode(text).ids


def test_recent_combining_marks_are_normalized_as_in_transformers(tmp_path: Path) -> None:
    save_byte_level_tokenizer(tmp_path / "model", tokenizer_class="Qwen2Tokenizer")
    text = "a\u1ab0\u1abf\n"
    write_files(tmp_path, {"a.txt": text})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    assert tokens[:-1] == TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model").encode(text)


def test_unigram_ties_are_broken_as_in_transformers(tmp_path: Path) -> None:
    scores = {"<pad>": 0.0, "</s>": 0.0, "<unk>": 0.0, "▁": -2.0122928619384766, "-": -5.129043102264404}
    model = TOKENIZERS.models.Unigram([*scores.items(), ("---", -12.130167007446289)], 2)
    tokenizer = TOKENIZERS.Tokenizer(model)
    tokenizer.add_special_tokens(["<pad>", "</s>", "<unk>"])
    save_tokenizer(tmp_path / "model", tokenizer, {"tokenizer_class": "T5Tokenizer", "extra_ids": 0})
    write_files(tmp_path, {"a.txt": "-" * 7})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    assert tokens == TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model").encode("-" * 7)


def test_unknown_characters_around_a_cut_give_one_token(tmp_path: Path) -> None:
    save_unigram_tokenizer(tmp_path / "model", tokenizer_class="T5Tokenizer", extra_ids=0)
    text = "训练、" * 5000
    write_files(tmp_path, {"a.txt": text})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    assert tokens == TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model").encode(text)


def test_unknown_tokenizer_class_is_refused(tmp_path: Path) -> None:
    save_byte_level_tokenizer(tmp_path / "model", tokenizer_class="CLIPTokenizerFast")
    result = try_command("prepare", "--tokenizer", tmp_path / "model", "--output", tmp_path / "dataset")
    assert result.returncode == 1
    assert 'tokenizer_class is "CLIPTokenizer"' in result.stderr


@pytest.mark.parametrize("class_name", [None, "GPT2Tokenizer", "PreTrainedTokenizerFast"])
def test_every_model_type_gives_the_tokens_of_transformers_or_is_refused(
    tmp_path: Path, class_name: str | None
) -> None:
    model_directory = tmp_path / "model"
    save_byte_level_tokenizer(model_directory, **({"tokenizer_class": class_name} if class_name else {}))
    write_files(tmp_path, {"a.txt": PARAGRAPH + "e\u0301\n", "b.txt": "b\n"})
    accepted_types = []
    for model_type in ["llama", *TRANSFORMERS.models.auto.tokenization_auto.TOKENIZER_MAPPING_NAMES]:
        update_json(model_directory / "config.json", model_type=model_type)
        corpora = ["--corpus", tmp_path / "a.txt", "--validation-corpus", tmp_path / "b.txt"]
        result = try_command("prepare", *corpora, "--tokenizer", model_directory, "--output", tmp_path / model_type)
        if result.returncode != 0:
            assert "save_pretrained" in result.stderr, model_type
            continue
        config = TRANSFORMERS.PreTrainedConfig(model_type=model_type) if class_name else None
        tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(model_directory, config=config)
        expected = tokenizer.encode((tmp_path / "a.txt").read_text())
        assert read_tokens(tmp_path / model_type, "training") in (expected, [*expected, tokenizer.eos_token_id]), (
            model_type
        )
        accepted_types.append(model_type)
    assert {"gpt2", "llama", "mistral", "qwen2"} <= set(accepted_types)


def test_added_token_that_a_class_drops_is_refused(tmp_path: Path) -> None:
    tokens = {"0": {"content": "<unk>", "special": True}}
    save_byte_level_tokenizer(tmp_path / "model", tokenizer_class="GPT2Tokenizer", added_tokens_decoder=tokens)
    assert len(TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model").encode("<s>")) > 1
    result = try_command("prepare", "--tokenizer", tmp_path / "model", "--output", tmp_path / "dataset")
    assert result.returncode == 1
    assert 'added_tokens has ["<s>"]' in result.stderr


@pytest.mark.parametrize(
    ("class_name", "text", "flag", "expected_error"),
    [
        ("CodeLlamaTokenizer", "</s>", "special", "post_processor is null"),
        ("Qwen2Tokenizer", "</s>", "lstrip", '"</s>" has lstrip'),
        ("Qwen2Tokenizer", "</s>", "rstrip", '"</s>" has rstrip'),
        ("Qwen2Tokenizer", "</s>", "single_word", '"</s>" has single_word'),
        ("PreTrainedTokenizerFast", "</s>", "rstrip", "rstrip is unsupported"),
        ("PreTrainedTokenizerFast", "\n\n", "single_word", "single_word is unsupported"),
    ],
)
def test_setting_that_transformers_applies_differently_is_refused(
    tmp_path: Path, class_name: str, text: str, flag: str, expected_error: str
) -> None:
    save_byte_level_tokenizer(tmp_path / "model", tokenizer_class=class_name, eos_token="</s>")
    path = tmp_path / "model/tokenizer.json"
    tokenizer = TOKENIZERS.Tokenizer.from_file(str(path))
    tokenizer.add_tokens([TOKENIZERS.AddedToken("\n\n", normalized=False)])
    tokens = json.loads(tokenizer.to_str())["added_tokens"]
    next(token for token in tokens if token["content"] == text)[flag] = True
    update_json(path, added_tokens=tokens, post_processor=None)
    write_files(tmp_path, {"a.txt": PARAGRAPH * 10})
    options = ["--corpus", tmp_path / "a.txt", "--tokenizer", path]
    result = try_command("prepare", *options, "--output", tmp_path / "dataset")
    assert result.returncode == 1
    assert expected_error in result.stderr


def test_cohere_class_gives_the_tokens_of_transformers(tmp_path: Path) -> None:
    save_byte_level_tokenizer(tmp_path / "model", tokenizer_class="CohereTokenizerFast")
    # The class normalizes to NFC, and tokenizer.json does not.
    text = "e\u0301\n"
    write_files(tmp_path, {"a.txt": text})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    expected = TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model").encode(text)
    assert tokens[:-1] == expected


def compare_documents(directory: Path, documents: list[str]) -> None:
    """Asserts that the tokenizer in `directory / "model"` gives each document the tokens of transformers."""
    write_files(directory, {"a.jsonl": "".join(json.dumps({"text": text}) + "\n" for text in documents)})
    tokens, _ = prepare_corpus(directory / "a.jsonl", "--tokenizer", directory / "model")
    tokenizer, start = TRANSFORMERS.AutoTokenizer.from_pretrained(directory / "model"), 0
    for text in documents:
        expected = [*tokenizer.encode(text, add_special_tokens=False), tokenizer.eos_token_id]
        assert tokens[start : start + len(expected)] == expected, ascii(text[:80])
        start += len(expected)


@pytest.mark.parametrize("class_name", ["T5Tokenizer", "PreTrainedTokenizerFast"])
def test_random_unigram_ties_are_broken_as_in_transformers(tmp_path: Path, class_name: str) -> None:
    generator, names = random.Random(0), ["<pad>", "</s>", "<unk>"]
    # "?" has no piece of its own, so the penalty for unknown characters matters.
    pieces = ["▁", *(piece for letter in ascii_letters for piece in [letter, letter * 3, "?" + letter])]
    scores = [*((name, 0.0) for name in names), *((piece, generator.uniform(-14, -2)) for piece in pieces)]
    tokenizer = TOKENIZERS.Tokenizer(TOKENIZERS.models.Unigram(scores, 2))
    tokenizer.add_special_tokens(names)
    save_tokenizer(tmp_path / "model", tokenizer, {"tokenizer_class": class_name, "extra_ids": 0, "eos_token": "</s>"})
    runs = [letter * length for letter in ascii_letters for length in range(4, 20)]
    compare_documents(tmp_path, [prefix + run for prefix in ["", "?", "!", "<unk>"] for run in runs])


def save_normalizing_tokenizer(directory: Path, form: str) -> None:
    save_byte_level_tokenizer(directory, tokenizer_class="PreTrainedTokenizerFast", eos_token="</s>")
    update_json(directory / "tokenizer.json", normalizer={"type": form})


@pytest.mark.parametrize("form", ["NFC", "NFD", "NFKC"])
def test_random_combining_marks_are_normalized_as_in_transformers(tmp_path: Path, form: str) -> None:
    save_normalizing_tokenizer(tmp_path / "model", form)
    generator = random.Random(0)
    parts = [*"aé\u0301\u0323\u0338\u1ab0\u1abf\u1df6\u1dfb\U00011930\U00011935\U0001f970", "</s>"]
    compare_documents(tmp_path, ["".join(generator.choices(parts, k=6)) for _ in range(2000)])


def test_recent_decomposition_is_refused(tmp_path: Path) -> None:
    save_normalizing_tokenizer(tmp_path / "model", "NFKC")
    assert "\\u{32ff}, whose decomposition" in read_refusal(tmp_path, "\u32ff")


def test_unknown_token_as_ordinary_text_is_refused(tmp_path: Path) -> None:
    save_unigram_tokenizer(tmp_path / "model", tokenizer_class="T5Tokenizer", extra_ids=0, split_special_tokens=True)
    assert 'the unknown token "<unk>"' in read_refusal(tmp_path, "a<unk>")


def read_refusal(directory: Path, text: str) -> str:
    write_files(directory, {"a.txt": text})
    options = ["--corpus", directory / "a.txt", "--tokenizer", directory / "model", "--output", directory / "dataset"]
    result = try_command("prepare", *options)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize(
    ("file_name", "fields"),
    [
        ("tokenizer_config.json", {"eos_token": "<|im_end|>"}),
        ("tokenizer_config.json", {"additional_special_tokens": ["<|im_end|>"]}),
        ("special_tokens_map.json", {"pad_token": {"content": "<|im_end|>"}}),
        ("added_tokens.json", {"<|im_end|>": 1000}),
    ],
)
def test_declared_token_outside_the_vocabulary_is_refused(
    tmp_path: Path, file_name: str, fields: dict[str, object]
) -> None:
    save_llama_tokenizer(tmp_path / "model")
    update_json(tmp_path / "model" / file_name, **fields)
    write_files(tmp_path, {"a.txt": "a<|im_end|>b\n"})
    result = try_command("prepare", "--tokenizer", tmp_path / "model", "--output", tmp_path / "refused")
    assert (result.returncode, 'lacks ["<|im_end|>"]' in result.stderr) == (1, True)

    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model")
    tokenizer.save_pretrained(tmp_path / "model")
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    assert tokens == [*tokenizer.encode("a<|im_end|>b\n"), tokenizer.eos_token_id]


def test_existing_dataset_is_repaired_despite_a_missing_declared_token(tmp_path: Path) -> None:
    save_llama_tokenizer(tmp_path / "model")
    command = ["prepare", "--tokenizer", tmp_path / "model", "--output", tmp_path / "dataset"]
    run_command(*command)
    files = read_files(tmp_path / "dataset")
    update_json(tmp_path / "model/tokenizer_config.json", additional_special_tokens=["<|im_end|>"])
    next((tmp_path / "dataset").glob("*.tokens")).unlink()
    run_command(*command)
    assert read_files(tmp_path / "dataset") == files


@pytest.mark.parametrize("token", ["<extra_id_0>", "[INST]"])
def test_cuts_in_text_without_spaces_keep_added_tokens(tmp_path: Path, token: str) -> None:
    save_byte_level_tokenizer(tmp_path / "model")
    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(tmp_path / "model")
    tokenizer.add_tokens([token], special_tokens=True)
    tokenizer.save_pretrained(tmp_path / "model")
    text = "".join(f"{'模型' * (index % 7 + 1)}{token}" for index in range(10_000)) + "\n"
    write_files(tmp_path, {"a.txt": text})
    tokens, _ = prepare_corpus(tmp_path / "a.txt", "--tokenizer", tmp_path / "model")
    expected = tokenizer.encode(text)
    assert len(tokens) - 1 == len(expected)
    assert tokens[:-1] == expected


def test_template_with_date_is_repaired_on_another_day(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    template = "{{ strftime_now('%d %b %Y') }}{% for message in messages %}{{ message.content }}{% endfor %}"
    save_byte_level_tokenizer(tmp_path / "model", chat_template=template)
    messages = [{"role": role, "content": PARAGRAPH} for role in ["user", "assistant"]]
    write_files(tmp_path, {"chat.jsonl": f"{json.dumps({'messages': messages})}\n" * 10})
    options = [f"--corpus={tmp_path}/chat.jsonl", f"--tokenizer={tmp_path}/model", f"--output={tmp_path}/dataset"]
    # The two zones are 26 hours apart.
    monkeypatch.setenv("TZ", "AAA+12")
    run_command("prepare", *options)
    files = read_files(tmp_path / "dataset")
    next((tmp_path / "dataset").glob("*.tokens")).unlink()
    monkeypatch.setenv("TZ", "BBB-14")
    run_command("prepare", *options)
    assert read_files(tmp_path / "dataset") == files


@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_file_modes_follow_the_umask(tmp_path: Path, umask: int) -> None:
    previous_umask = os.umask(umask)
    try:
        run_command("prepare", "--output", tmp_path / "dataset")
    finally:
        os.umask(previous_umask)
    assert {path.stat().st_mode & 0o777 for path in (tmp_path / "dataset").iterdir()} == {0o666 & ~umask}
