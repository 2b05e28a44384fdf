"""The official `openai` client and curl, against a rotating cluster."""

import asyncio
import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import openai
import pytest
from completion_client import create_session
from local_cluster import LocalCluster, run_cluster
from prometheus_client.parser import text_string_to_metric_families
from running_cluster import run_command

STEP_COUNT = 60
MODEL = "shapeshift"

# The client marks the completions endpoint as deprecated, but it is the natural one for a base model.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), STEP_COUNT) as running:
        running.wait_until("the last step", lambda: running.fetch_overview()["saved_step"] == STEP_COUNT)
        yield running


@pytest.fixture(scope="module")
def client(cluster: LocalCluster) -> openai.OpenAI:
    """A client whose answers all come from the last step, so that they can be compared."""
    client = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key(), max_retries=0)
    retrying_client = client.with_options(max_retries=10)
    cluster.wait_until(
        "an answer from the last step",
        lambda: retrying_client.completions.create(model=MODEL, prompt="a").model_dump()["step"] == STEP_COUNT,
    )
    return client


def complete_prompt(client: openai.OpenAI, **parameters: Any) -> Any:
    return client.completions.create(model=MODEL, prompt="One morning,", max_tokens=24, **parameters)


def test_models(client: openai.OpenAI) -> None:
    assert [model.id for model in client.models.list()] == [MODEL]
    assert client.models.retrieve(MODEL).object == "model"


def test_top_k_and_penalties_change_sampling(client: openai.OpenAI) -> None:
    greedy_text = complete_prompt(client, temperature=0).choices[0].text
    assert complete_prompt(client, temperature=2, extra_body={"top_k": 1}).choices[0].text == greedy_text
    penalized_text = complete_prompt(client, temperature=0, frequency_penalty=2, presence_penalty=2).choices[0].text
    assert len(set(penalized_text)) > len(set(greedy_text))


def test_top_log_probabilities_need_a_grant_and_every_choice_is_charged(
    cluster: LocalCluster, client: openai.OpenAI, tmp_path: Path
) -> None:
    key_file, target = tmp_path / "evaluator.key", ["--data-dir", cluster.directory]
    run_command("propose", "account", "evaluator", "--api-key-file", key_file, "--deposit", 1000, *target)
    evaluator = client.with_options(api_key=key_file.read_text().strip())
    assert complete_prompt(evaluator, logprobs=1).choices[0].logprobs.top_logprobs is None
    with pytest.raises(openai.PermissionDeniedError, match="limit is 0"):
        complete_prompt(evaluator, logprobs=3)
    run_command("propose", "top-logprobs", "evaluator", "--limit", 3, *target)
    choices = complete_prompt(evaluator, logprobs=3, n=2, temperature=2).choices
    assert choices[0].text != choices[1].text
    assert {len(values) for choice in choices for values in choice.logprobs.top_logprobs} == {3}

    def fetch_account() -> Any:
        return evaluator.get("/balance", cast_to=object)

    cluster.wait_until("the charges", lambda: fetch_account()["reserved_amount"] == 0)
    assert fetch_account()["balance"] == 1000 - 3 * (12 + 4 * 24)


def test_completion_equals_its_stream(client: openai.OpenAI) -> None:
    completion = complete_prompt(client, temperature=0, logprobs=0)
    choice = completion.choices[0]
    assert (choice.finish_reason, completion.usage.prompt_tokens, completion.usage.total_tokens) == ("length", 12, 36)
    assert "".join(choice.logprobs.tokens) == choice.text
    assert (completion.step, type(completion.epoch)) == (STEP_COUNT, int)

    *chunks, last = complete_prompt(
        client, temperature=0, logprobs=0, stream=True, stream_options={"include_usage": True}
    )
    assert "".join(chunk.choices[0].text for chunk in chunks) == choice.text
    assert last.usage == completion.usage
    assert len({(chunk.step, chunk.epoch) for chunk in chunks}) == 1
    streamed_log_probabilities = [chunk.choices[0].logprobs.token_logprobs[0] for chunk in chunks]
    assert streamed_log_probabilities == pytest.approx(choice.logprobs.token_logprobs, abs=1e-3)


def test_sampling_parameters(client: openai.OpenAI) -> None:
    def sample_text(**parameters: Any) -> str:
        return str(complete_prompt(client, **parameters).choices[0].text)

    assert sample_text(seed=1) == sample_text(seed=1) != sample_text(seed=2)
    assert sample_text(top_p=0) == sample_text(temperature=0)


def test_stop_string(client: openai.OpenAI) -> None:
    text = complete_prompt(client, temperature=0).choices[0].text
    stop = text[5:8]
    completion = complete_prompt(client, temperature=0, stop=[stop])
    assert (completion.choices[0].text, completion.choices[0].finish_reason) == (text.split(stop)[0], "stop")
    assert completion.usage.completion_tokens == text.index(stop) + len(stop)


def test_chat_equals_its_stream(client: openai.OpenAI) -> None:
    parameters: dict[str, Any] = {
        "model": MODEL,
        "messages": [{"role": "user", "content": "Tell me a story."}],
        "max_completion_tokens": 20,
        "temperature": 0,
        "logprobs": True,
    }
    choice = client.chat.completions.create(**parameters).choices[0]
    assert choice.message.role == "assistant"
    assert bytes(byte for token in choice.logprobs.content for byte in token.bytes).decode() == choice.message.content
    with client.chat.completions.stream(**parameters) as stream:
        streamed_choice = stream.until_done().current_completion_snapshot.choices[0]
    assert streamed_choice.message.content == choice.message.content
    assert streamed_choice.logprobs and len(streamed_choice.logprobs.content or []) == 20


def test_errors_raise_the_client_exceptions(client: openai.OpenAI) -> None:
    with pytest.raises(openai.AuthenticationError):
        complete_prompt(client.with_options(api_key="wrong"))
    with pytest.raises(openai.BadRequestError) as error:
        client.completions.create(model=MODEL, prompt="a", max_tokens=10_000)
    assert (error.value.code, error.value.param) == ("context_length_exceeded", "max_tokens")
    assert error.value.response.headers["x-should-retry"] == "false"


def test_context_overflow_matches_the_litellm_rule(client: openai.OpenAI) -> None:
    """LiteLLM raises ContextWindowExceededError if the lowercase error contains this substring."""
    with pytest.raises(openai.BadRequestError) as error:
        client.chat.completions.create(model=MODEL, messages=[{"role": "user", "content": "a" * 1000}])
    assert "this model's maximum context length is" in str(error.value).lower()


def test_names_and_tool_calls_reach_the_prompt(client: openai.OpenAI) -> None:
    def count_prompt_tokens(name: str, arguments: str) -> int:
        call = {"id": "1", "type": "function", "function": {"name": "add", "arguments": arguments}}
        messages: Any = [
            {"role": "user", "name": name, "content": "Add"},
            {"role": "assistant", "content": None, "refusal": None, "tool_calls": [call]},
            {"role": "tool", "tool_call_id": "1", "content": "3"},
        ]
        usage = client.chat.completions.create(model=MODEL, messages=messages, max_tokens=1).usage
        assert usage
        return usage.prompt_tokens

    token_count = count_prompt_tokens("a", "[]")
    assert [count_prompt_tokens("abc", "[]"), count_prompt_tokens("a", "[1,2]")] == [token_count + 2, token_count + 3]


@pytest.mark.usefixtures("client")
def test_concurrent_large_prompts_use_bounded_memory(cluster: LocalCluster) -> None:
    process_id = cluster.read_nodes()[0]["pid"]

    def read_resident_bytes() -> int:
        return 1024 * int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[0])

    async def measure_peak_bytes() -> int:
        body = json.dumps({"prompt": "a" * 510_000}).encode()
        headers = {"Authorization": f"Bearer {cluster.read_api_key()}"}
        peak_bytes = 0
        async with create_session() as session:
            requests = [session.post(f"{cluster.url}/v1/completions", data=body, headers=headers) for _ in range(1000)]
            for response in asyncio.as_completed(requests):
                assert (await (await response).json())["error"]["code"] == "context_length_exceeded"
                peak_bytes = max(peak_bytes, read_resident_bytes())
        return peak_bytes

    initial_bytes = read_resident_bytes()
    peak_bytes = asyncio.run(measure_peak_bytes())
    print(f"resident memory: {initial_bytes >> 20} MiB before, {peak_bytes >> 20} MiB at the peak")
    assert peak_bytes - initial_bytes < 150 << 20


def test_retry_with_an_idempotency_key_is_charged_once(cluster: LocalCluster, client: openai.OpenAI) -> None:
    def count_charged_tokens() -> int:
        members = cluster.run_json_command("usage", "--json")["members"]
        return sum(member["prompt_tokens"] + member["completion_tokens"] for member in members)

    previous_count = count_charged_tokens()
    headers = {"Idempotency-Key": "first"}
    first, second = (complete_prompt(client, extra_headers=headers) for _ in range(2))
    assert (first.id, first.choices[0].text) == (second.id, second.choices[0].text)
    with pytest.raises(openai.ConflictError):
        complete_prompt(client, extra_headers=headers, seed=5)
    assert count_charged_tokens() == previous_count + first.usage.total_tokens


@pytest.mark.usefixtures("client")
def test_curl(cluster: LocalCluster) -> None:
    def run_curl(path: str, body: object) -> str:
        command = ["curl", "--silent", "--fail", "--no-buffer", cluster.url + path, "--data", json.dumps(body)]
        return subprocess.check_output([*command, "--oauth2-bearer", cluster.read_api_key()], text=True)

    assert json.loads(run_curl("/v1/completions", {"prompt": "The"}))["usage"]["completion_tokens"] == 16
    body = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 3, "stream": True}
    events = [line for line in run_curl("/v1/chat/completions", body).splitlines() if line.startswith("data: ")]
    assert (len(events), events[-1]) == (4, "data: [DONE]")


@pytest.mark.usefixtures("client")
def test_prometheus_parses_the_metrics(cluster: LocalCluster) -> None:
    families = text_string_to_metric_families(cluster.fetch_text("/metrics"))
    values = {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}
    assert values["shapeshift_saved_step",] == STEP_COUNT
    assert values["shapeshift_saved_tokens_total",] == STEP_COUNT * 1024
    assert values["shapeshift_stage_members", "2", "available"] == 3
    assert values["shapeshift_api_responses_total", "200"] >= 1
