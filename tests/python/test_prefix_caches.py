"""Prefix caches, growing reservations and the queue, through the `openai` client on a run that trains and rotates."""

import random
import string
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import openai
import pytest
from gateways import compute_cost, create_account
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from running_cluster import run_command

SERVING_CONFIG = "max_request_count = 8\nmax_queued_requests = 16\n"


def count_rotations(cluster: LocalCluster) -> int:
    return int(cluster.run_json_command("status", "--json")["rotation_count"])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(directory, 100_000, serving_config=SERVING_CONFIG, rotation_interval="1s") as cluster:
        target = ["--data-dir", cluster.directory]
        cluster.wait_until("a rotation", lambda: count_rotations(cluster) > 0)
        run_command("propose", "pause", *target)
        step = cluster.run_json_command("status", "--json")["saved_step"]
        run_command("propose", "publish", "long", "--step", step, "--context-length", 4096, *target)
        run_command("propose", "configure", "model.sequence_length=512", "training.microbatch_sequences=1", *target)
        run_command("propose", "resume", *target)
        yield cluster


def create_client(cluster: LocalCluster, name: str, deposit: int = 1_000_000) -> openai.OpenAI:
    api_key = create_account(cluster, name, deposit).api_key
    return openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=api_key, max_retries=0, timeout=TIMEOUT_SECONDS)


def fetch_balance(client: openai.OpenAI) -> Any:
    return client.get("/balance", cast_to=object)


def create_document(length: int) -> Any:
    return [{"role": "user", "content": "".join(random.Random(length).choices(string.ascii_lowercase + " ", k=length))}]


def complete_chat(client: openai.OpenAI, model: str, messages: Any, **parameters: Any) -> Any:
    options = {"max_tokens": 20, "temperature": 0, "logprobs": True} | parameters
    return client.chat.completions.create(model=model, messages=messages, **options)


def continue_chat(messages: Any, answer: Any) -> Any:
    reply = {"role": "assistant", "content": answer.choices[0].message.content}
    return [*messages, reply, {"role": "user", "content": "And then?"}]


def test_second_turn_after_three_rotations_computes_only_its_new_tokens(cluster: LocalCluster) -> None:
    alice, bob, messages = create_client(cluster, "alice"), create_client(cluster, "bob"), create_document(3200)
    first, rotation_count = complete_chat(alice, "long", messages), count_rotations(cluster)
    cluster.wait_until("three rotations", lambda: count_rotations(cluster) >= rotation_count + 3)
    uncached, second = (complete_chat(client, "long", continue_chat(messages, first)) for client in (bob, alice))
    assert [it.usage.prompt_tokens_details.cached_tokens for it in (first, uncached)] == [0, 0]
    assert second.usage.prompt_tokens_details.cached_tokens >= first.usage.prompt_tokens
    assert first.epoch == second.epoch < uncached.epoch
    assert second.choices[0].message.content == uncached.choices[0].message.content
    scores, expected_scores = ([token.logprob for token in it.choices[0].logprobs.content] for it in (second, uncached))
    assert scores == pytest.approx(expected_scores, abs=1e-3)
    *_, last_chunk = complete_chat(alice, "long", messages, stream=True, stream_options={"include_usage": True})
    assert last_chunk.usage.prompt_tokens_details.cached_tokens == first.usage.prompt_tokens - 1
    assert fetch_balance(alice)["charged_amount"] == sum(compute_cost(it.usage) for it in (first, second, last_chunk))
    assert compute_cost(second.usage) < fetch_balance(bob)["charged_amount"] / 5


def test_a_hit_during_training_keeps_its_step_and_belongs_to_one_model(cluster: LocalCluster) -> None:
    client, messages = create_client(cluster, "carol"), create_document(300)
    first = complete_chat(client, "shapeshift", messages)
    short_messages = create_document(10)
    cluster.wait_until("a later step", lambda: complete_chat(client, "shapeshift", short_messages).step > first.step)
    assert complete_chat(client, "long", messages).usage.prompt_tokens_details.cached_tokens == 0
    second = complete_chat(client, "shapeshift", messages)
    assert second.usage.prompt_tokens_details.cached_tokens == first.usage.prompt_tokens - 1
    assert (second.step, second.epoch, second.choices) == (first.step, first.epoch, first.choices)


def test_a_chat_without_max_tokens_ends_with_the_funds(cluster: LocalCluster) -> None:
    client = create_client(cluster, "limited", 2000)
    answer = client.chat.completions.create(model="long", messages=create_document(10), temperature=0)
    assert answer.choices[0].finish_reason == "length"
    assert fetch_balance(client)["balance"] == 2000 - compute_cost(answer.usage) < 4


def test_a_full_gateway_queues_and_then_refuses_free_of_charge(cluster: LocalCluster) -> None:
    client = create_client(cluster, "concurrent")

    def request_cost(index: int) -> int:
        try:
            return compute_cost(complete_chat(client, "long", create_document(index), max_tokens=200).usage)
        except openai.RateLimitError as error:
            assert "serving.max_queued_requests" in error.message
            return 0

    with ThreadPoolExecutor(64) as pool:
        queued_costs, excess_costs = (list(pool.map(request_cost, range(1, 1 + count))) for count in (16, 64))
    assert all(queued_costs) and not all(excess_costs)
    assert fetch_balance(client)["charged_amount"] == sum(queued_costs + excess_costs)
