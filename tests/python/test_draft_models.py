"""A draft model changes the number of traversals, and no token."""

import json
import shutil
from pathlib import Path
from typing import Any

import openai
import pytest
import torch
from imported_models import save_byte_level_tokenizer, save_model
from local_cluster import LocalCluster, run_cluster
from running_cluster import run_command, try_command

TOKEN_COUNT = 60


def generate_answer(cluster: LocalCluster, prompt: str, *options: str) -> tuple[list[Any], int]:
    """Returns the tokens and the number of traversals."""
    arguments = ["--data-dir", cluster.directory / "node-000", "--json", "--seed=1", f"--max-tokens={TOKEN_COUNT}"]
    events = [json.loads(line) for line in run_command("generate", *arguments, *options, prompt).stdout.splitlines()]
    return [token["token"] for event in events for token in event["tokens"]], len(events)


@pytest.mark.parametrize("extra_token_count", [0, 100])
def test_a_similar_model_saves_traversals(tmp_path: Path, extra_token_count: int) -> None:
    vocabulary_size = save_byte_level_tokenizer(tmp_path / "model", eos_token=None)
    model = save_model(tmp_path / "model", vocab_size=vocabulary_size, eos_token_id=None)
    # Like a trained model, it then prefers a few tokens.
    model.lm_head.weight.data *= 4
    model.save_pretrained(tmp_path / "model")
    # The extra tokens would be the most probable ones, but the served model lacks them.
    model.resize_token_embeddings(vocabulary_size + extra_token_count)
    model.lm_head.weight.data[vocabulary_size:] = 40 * torch.randn(extra_token_count, model.config.hidden_size)
    model.lm_head.weight.data += 0.05 * torch.randn_like(model.lm_head.weight)
    model.save_pretrained(tmp_path / "draft")
    options = ["--import", f"{tmp_path}/model", "--context-length=1024", f"--draft-model={tmp_path}/draft"]
    with run_cluster(tmp_path, 0, *options, rotation_interval="1h") as cluster:
        # The long prompt exceeds what the draft model reads.
        for prompt, min_speedup in [("A pipeline", 3), ("0123456789" * 70, 1)]:
            for temperature in ["--temperature=0", "--temperature=1"]:
                tokens, traversal_count = generate_answer(cluster, prompt, temperature)
                assert (tokens, TOKEN_COUNT) == generate_answer(cluster, prompt, temperature, "--draft-tokens=0")
                assert min_speedup * traversal_count <= TOKEN_COUNT

        # With 8 choices, the gateway drafts from n-grams.
        client = openai.OpenAI(base_url=cluster.url + "/v1", api_key=cluster.read_api_key())
        parameters: Any = {"model": "shapeshift", "messages": [{"role": "user", "content": "A"}], "max_tokens": 40}
        for response_format in [{"type": "text"}, {"type": "json_object"}]:
            parameters |= {"response_format": response_format, "seed": 1}
            replies = [client.chat.completions.create(n=count, **parameters) for count in [1, 8]]
            assert replies[0].choices[0].message == replies[1].choices[0].message

        shutil.rmtree(tmp_path / "draft")
        result = try_command("node", "--data-dir", tmp_path / "node", options[-1])
        assert "invalid --draft-model" in result.stderr
