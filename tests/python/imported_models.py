"""Small Hugging Face models and tokenizers."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import tokenizers  # type: ignore[import-untyped, unused-ignore]
import torch
import transformers

TRANSFORMERS: Any = transformers
TOKENIZERS: Any = tokenizers
PARAGRAPH = "A pipeline divides a model into stages.\n\n  1. Each stage isn't whole , and passes  12 activations.\n\n"


def read_tokens(dataset_directory: Path, split: str) -> list[int]:
    tokens: list[int] = []
    for shard in json.loads((dataset_directory / "manifest.json").read_text())[split]:
        contents = (dataset_directory / f"{shard['hash']}.tokens").read_bytes()
        tokens += np.frombuffer(contents, f"<u{contents[8]}", offset=12).tolist()
    return tokens


def write_files(directory: Path, files: dict[str, str]) -> None:
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def update_json(path: Path, **fields: object) -> None:
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | fields))


def save_model(directory: Path, model_type: str = "llama", **settings: object) -> Any:
    torch.manual_seed(0)
    shape = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 4, "num_key_value_heads": 2}
    defaults = {"vocab_size": 256, "num_hidden_layers": 3, "initializer_range": 0.2}
    config = TRANSFORMERS.AutoConfig.for_model(model_type, **(shape | defaults | settings))
    model = TRANSFORMERS.AutoModelForCausalLM.from_config(config)
    # Initially, these have no effect.
    for name, parameter in model.named_parameters():
        if name.endswith((".bias", "q_norm.weight", "k_norm.weight")):
            parameter.data += 0.5 * torch.randn_like(parameter)
    model.save_pretrained(directory)
    return model


def save_llama_tokenizer(directory: Path, template: str = "<s> $A", **settings: object) -> int:
    """Writes a tokenizer in Llama 2's layout, whose normalizer prepends a space, and returns its vocabulary size."""
    trained = TOKENIZERS.Tokenizer(TOKENIZERS.models.BPE())
    trained.pre_tokenizer = TOKENIZERS.pre_tokenizers.Metaspace()
    names = ["<unk>", "<s>", "</s>", "<pad>", *(f"<0x{byte:02X}>" for byte in range(256))]
    trained.train_from_iterator(PARAGRAPH.split("\n"), TOKENIZERS.trainers.BpeTrainer(special_tokens=names))
    merges = [tuple(merge) for merge in json.loads(trained.to_str())["model"]["merges"]]
    tokenizer = TOKENIZERS.Tokenizer(TOKENIZERS.models.BPE(trained.get_vocab(), merges, byte_fallback=True))
    tokenizer.add_special_tokens(names[:3])
    normalizers, decoders = TOKENIZERS.normalizers, TOKENIZERS.decoders
    tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    tokenizer.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1, 0)]
    )
    tokenizer.post_processor = TOKENIZERS.processors.TemplateProcessing(
        single=template, special_tokens=[("<s>", 1), ("</s>", 2)]
    )
    return save_tokenizer(directory, tokenizer, {"tokenizer_class": "LlamaTokenizer"} | settings)


def save_byte_level_tokenizer(directory: Path, **settings: object) -> int:
    """Writes a tokenizer that, like Llama 3's, merges punctuation with the line breaks that follow it."""
    tokenizer, pre_tokenizers = TOKENIZERS.Tokenizer(TOKENIZERS.models.BPE()), TOKENIZERS.pre_tokenizers
    pattern = TOKENIZERS.Regex(r" ?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+\n*|\s+")
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [pre_tokenizers.Split(pattern, "isolated"), pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)]
    )
    tokenizer.decoder = TOKENIZERS.decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = TOKENIZERS.trainers.BpeTrainer(special_tokens=["<unk>", "<s>", "</s>"], initial_alphabet=alphabet)
    tokenizer.train_from_iterator([PARAGRAPH], trainer)
    return save_tokenizer(directory, tokenizer, {"eos_token": "</s>"} | settings)


def save_tokenizer(directory: Path, tokenizer: Any, settings: dict[str, object]) -> int:
    directory.mkdir(exist_ok=True)
    tokenizer.save(str(directory / "tokenizer.json"))
    update_json(directory / "tokenizer_config.json", **settings)
    return int(tokenizer.get_vocab_size())
