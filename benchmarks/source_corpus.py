"""Writes the corpus of `configs/recipe-small.toml`: C files of a source archive, and a BPE tokenizer for them."""

import argparse
import hashlib
import json
import tarfile
from pathlib import Path

from tokenizers import ByteLevelBPETokenizer

# Larger files are mostly generated tables.
MAX_FILE_BYTES = 200_000
VALIDATION_FILE_COUNT = 300
TOKENIZER_FILE_COUNT = 1000
EOS_TOKEN = "<|endoftext|>"


def read_sources(archive_path: Path) -> list[str]:
    """Returns the distinct C files in the order of their hashes, which mixes the archive's directories."""
    sources = {}
    with tarfile.open(archive_path) as archive:
        for member in archive:
            is_source = member.isfile() and member.name.endswith(".c") and member.size <= MAX_FILE_BYTES
            if is_source and (file := archive.extractfile(member)):
                contents = file.read()
                sources[hashlib.sha256(contents).digest()] = contents.decode(errors="replace")
    return [sources[digest] for digest in sorted(sources)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="a tar archive, such as that of Debian's linux-source package")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--file-count", type=int, default=6000, help="the number of training files")
    parser.add_argument("--vocabulary-size", type=int, default=4000)
    arguments = parser.parse_args()
    sources = read_sources(arguments.archive)
    validation, training = sources[:VALIDATION_FILE_COUNT], sources[VALIDATION_FILE_COUNT:][: arguments.file_count]
    if not training:
        parser.error(f"archive has {len(sources)} C files, but needs more than {VALIDATION_FILE_COUNT}")

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, texts in [("training", training), ("validation", validation)]:
        lines = (json.dumps({"text": text}) + "\n" for text in texts)
        (arguments.output_directory / f"{name}.jsonl").write_text("".join(lines))
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        training[:TOKENIZER_FILE_COUNT], arguments.vocabulary_size, show_progress=False, special_tokens=[EOS_TOKEN]
    )
    (arguments.output_directory / "tokenizer_config.json").write_text(json.dumps({"eos_token": EOS_TOKEN}))
    tokenizer.save(str(arguments.output_directory / "tokenizer.json"))


if __name__ == "__main__":
    main()
