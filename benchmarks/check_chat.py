"""Holds a greedy chat with a cluster that serves an imported model, and compares every turn with transformers."""

import argparse
import sys
from pathlib import Path
from typing import Any

import torch
from openai import OpenAI
from transformers import AutoModelForCausalLM, AutoTokenizer

TOLERANCE = 1e-3
QUESTIONS = ["What is the capital of France?", "And of Italy?", "Write one sentence that names both cities."]


def main() -> None:
    """Exits with status 1 if a token differs or a log-probability is off by more than `TOLERANCE`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--url", required=True, help="such as http://127.0.0.1:8000")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--max-tokens", type=int, default=32)
    arguments = parser.parse_args()

    client = OpenAI(base_url=f"{arguments.url}/v1", api_key=(arguments.data_dir / "api-key").read_text().strip())
    tokenizer: Any = AutoTokenizer.from_pretrained(arguments.model)
    model: Any = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    messages: list[Any] = []
    is_matching = True
    for question in QUESTIONS:
        messages.append({"role": "user", "content": question})
        reply = client.chat.completions.create(
            model="shapeshift", messages=messages, temperature=0, max_tokens=arguments.max_tokens, logprobs=True
        ).model_dump()
        text, entries = reply["choices"][0]["message"]["content"], reply["choices"][0]["logprobs"]["content"]
        inputs = tokenizer.apply_chat_template(
            messages, add_generation_prompt=True, return_tensors="pt", return_dict=True
        )
        output = model.generate(
            **inputs,
            do_sample=False,
            max_new_tokens=arguments.max_tokens,
            output_logits=True,
            return_dict_in_generate=True,
        )
        tokens = output.sequences[0, inputs["input_ids"].shape[1] :].tolist()
        expected = [
            logits[0].double().log_softmax(0)[token].item() for logits, token in zip(output.logits, tokens, strict=True)
        ]
        has_same_tokens = tokens == [entry["token_id"] for entry in entries]
        error = max(abs(entry["logprob"] - value) for entry, value in zip(entries, expected, strict=False))
        print(f"epoch {reply['epoch']}: {text!r}; {len(entries)} tokens, equal: {has_same_tokens}, error {error:.1e}")
        is_matching &= has_same_tokens and error < TOLERANCE
        messages.append({"role": "assistant", "content": text})
    sys.exit(0 if is_matching else 1)


if __name__ == "__main__":
    main()
