"""Records a small imported run with the released binary that SHAPESHIFT_BINARY names.

Usage: PYTHONPATH=benchmarks python tests/python/create_imported_fixture.py tests/fixtures/v1/imported

Later releases prepare its tokenizer and each of its corpus files differently, and must still resume it.
"""

import contextlib
import shutil
import sys
import tempfile
from pathlib import Path

from imported_models import PARAGRAPH, save_llama_tokenizer, save_model, write_files
from running_cluster import run_command

COMMAND = (
    "local --data-dir cluster --import model --config config.toml --stages 2 --replicas 2 --context-length 16 "
    "--batch-tokens 128 --corpus corpus --validation-corpus corpus/test.txt --time-limit 1ms"
)
FILES = {
    "command.txt": COMMAND,
    "config.toml": '[serving]\nvalidation_interval = "2s"\n',
    "corpus/_posts/post.md": PARAGRAPH,
    "corpus/long.txt": PARAGRAPH * 1000,
    "corpus/records.jsonl.1": '{"text": "A stage"}\n',
    "corpus/test.txt": PARAGRAPH * 3,
}

if __name__ == "__main__":
    archive_path = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        vocabulary_size = save_llama_tokenizer(Path("model"), "<s> $A </s>", eos_token="</s>", unk_token="<unk>")
        shape = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "num_hidden_layers": 2}
        save_model(Path("model"), vocab_size=vocabulary_size, **shape)
        write_files(Path(), FILES)
        run_command(*COMMAND.split(), "--report=expected-report.json")
        Path("cluster/nodes.json").unlink()
        shutil.make_archive(str(archive_path), "gztar")
