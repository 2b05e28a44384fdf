"""Counts the tokens that one traversal yields on chats, and checks that they equal those of plain decoding.

Start a cluster with `local --keep-running`, with or without `--draft-model`, and pass its `--data-dir`.
"""

import argparse
import json
from pathlib import Path

from running_cluster import run_command

PROMPTS = [
    "Explain why the sky is blue.",
    "Write a short email that asks my landlord to repair the heating.",
    "Write a Python function that merges two sorted lists.",
    "Give me some tips for a first job interview.",
    "Tell me a story about a lighthouse keeper.",
    "What are the differences between a virus and a bacterium?",
    "How do I make a tomato soup?",
    "Who was Napoleon, and why does he matter?",
]


def generate_answer(data_directory: Path, prompt: str, *options: str) -> list[list[int]]:
    """Returns the tokens of each traversal."""
    arguments = ["--data-dir", data_directory / "node-000", "--json", "--chat", *options, prompt]
    output = run_command("generate", *arguments, timeout_seconds=None)
    return [[token["token"] for token in json.loads(line)["tokens"]] for line in output.stdout.splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--temperature", type=float, nargs="+", default=[0, 0.7, 1])
    parser.add_argument("--max-tokens", type=int, default=64)
    parser.add_argument("--draft-tokens", type=int, default=63)
    parser.add_argument("--compared-count", type=int, default=1, help="the prompts to decode without drafts too")
    arguments = parser.parse_args()
    for temperature in arguments.temperature:
        traversals = []
        for seed, prompt in enumerate(PROMPTS):
            options = [f"--temperature={temperature}", f"--seed={seed}", f"--max-tokens={arguments.max_tokens}"]
            answer = generate_answer(arguments.data_dir, prompt, *options, f"--draft-tokens={arguments.draft_tokens}")
            if seed < arguments.compared_count:
                expected = generate_answer(arguments.data_dir, prompt, *options, "--draft-tokens=0")
                assert [token for tokens in answer for token in tokens] == [token for [token] in expected], prompt
            traversals += answer
        token_count = sum(map(len, traversals))
        print(f"temperature {temperature}: {token_count / len(traversals):.2f} a traversal, {token_count} tokens")


if __name__ == "__main__":
    main()
