"""Compares lm-evaluation-harness's scores of an imported model through the API with those through transformers.

It needs `pip install 'lm-eval[api]' accelerate`. The tasks are built from a text file, so no data set is downloaded.
"""

import argparse
import importlib
import math
import os
import sys
from pathlib import Path
from typing import Any

DOCUMENT_COUNT = 40
CONTEXT_WORD_COUNT = 16
RELATIVE_TOLERANCE = 1e-4


def create_tasks(text: str) -> list[dict[str, Any]]:
    """Returns one task for each kind of likelihood request."""
    words = [word for word in text.split() if word.isalpha()]
    documents = []
    for index in range(DOCUMENT_COUNT):
        start = len(words) * (index + 1) // (DOCUMENT_COUNT + 1)
        choices = [words[start + 7 * ((offset - index) % 4)] for offset in range(4)]
        context = " ".join(words[start - CONTEXT_WORD_COUNT : start])
        documents.append({"context": context, "choices": choices, "label": index % 4, "word": " " + words[start]})
    table = importlib.import_module("pyarrow").Table.from_pylist(documents)
    dataset = importlib.import_module("datasets").Dataset(table, fingerprint="documents")

    def create_task(output_type: str, metrics: list[str], **fields: str) -> dict[str, Any]:
        return {
            "task": output_type,
            "output_type": output_type,
            "custom_dataset": lambda **_: {"test": dataset},
            "test_split": "test",
            "doc_to_text": "context",
            "metric_list": [{"metric": metric} for metric in metrics],
            **fields,
        }

    return [
        create_task("multiple_choice", ["acc", "acc_norm"], doc_to_choice="choices", doc_to_target="label"),
        create_task("loglikelihood", ["perplexity", "acc"], doc_to_target="word"),
        create_task("loglikelihood_rolling", ["bits_per_byte"], doc_to_target="context"),
    ]


def main() -> None:
    """Exits with status 1 if a score differs by more than `RELATIVE_TOLERANCE`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--url", required=True, help="such as http://127.0.0.1:8000")
    parser.add_argument("--text", type=Path, required=True)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    arguments = parser.parse_args()
    os.environ["OPENAI_API_KEY"] = (arguments.data_dir / "api-key").read_text().strip()
    text = arguments.text.read_text(errors="ignore")

    def compute_scores(backend: str, **options: str) -> dict[str, float]:
        results = importlib.import_module("lm_eval").simple_evaluate(
            model=backend, model_args=options, tasks=create_tasks(text), batch_size=8, device="cpu", bootstrap_iters=0
        )
        return {
            f"{task} {metric.removesuffix(',none')}": value
            for task, scores in results["results"].items()
            for metric, value in scores.items()
            if isinstance(value, float)
        }

    scores = compute_scores("local-completions", base_url=f"{arguments.url}/v1/completions", model=arguments.model)
    expected_scores = compute_scores("hf", pretrained=arguments.model, dtype="float32")
    for name, expected in expected_scores.items():
        print(f"{name}: {scores[name]:.6f} through the API, {expected:.6f} through transformers")
    matches = [math.isclose(scores[name], value, rel_tol=RELATIVE_TOLERANCE) for name, value in expected_scores.items()]
    sys.exit(0 if matches and all(matches) else 1)


if __name__ == "__main__":
    main()
