"""Times `shapeshift prepare` on a JSON Lines file that is generated from a text corpus.

Usage: python benchmarks/prepare.py corpus/gcide.txt [--megabytes 1000] [--tokenizer DIR] [--binary PATH]...
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path


def write_json_lines(corpus: Path, output_file: Path, byte_count: int) -> None:
    """Writes excerpts of `corpus` with log-normal lengths (median 2 KB) until the file has `byte_count` bytes."""
    text = corpus.read_text(encoding="latin-1")
    generator = random.Random(0)
    with output_file.open("wb") as output:
        while output.tell() < byte_count:
            start = generator.randrange(len(text))
            document = text[start : start + int(generator.lognormvariate(7.6, 1.2))]
            output.write(json.dumps({"id": start, "text": document}).encode() + b"\n")


def measure_command(command: list[str]) -> str:
    """Runs `command` and describes its wall time, core use and peak memory."""
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if status != 0:
        raise RuntimeError(f"{command} ended with wait status {status}")
    core_count = (usage.ru_utime + usage.ru_stime) / seconds
    digest = json.loads(output)["digest"]
    return f"{seconds:.2f} s, {core_count:.1f} cores, {usage.ru_maxrss / 1024:.0f} MiB, digest {digest[:12]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--tokenizer")
    parser.add_argument("--binary", action="append", help="repeat to time several binaries alternately")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        json_lines = Path(directory) / "corpus.jsonl"
        write_json_lines(arguments.corpus, json_lines, arguments.megabytes * 1_000_000)
        for binary in 3 * (arguments.binary or ["target/release/shapeshift"]):
            with tempfile.TemporaryDirectory() as output_directory:
                command = [binary, "prepare", "--json", "--corpus", str(json_lines), "--output", output_directory]
                command += ["--tokenizer", arguments.tokenizer] if arguments.tokenizer else []
                print(f"{binary}: {measure_command(command)}", flush=True)


if __name__ == "__main__":
    main()
