"""Tool calls and JSON through the `openai` client and a LangChain agent. The model is random, so only the grammar helps."""

import json
import urllib.error
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, Literal

import openai
import pydantic
import pytest
from imported_models import TRANSFORMERS, save_byte_level_tokenizer, save_model
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_model_call
from langchain_openai import ChatOpenAI
from local_cluster import LocalCluster, run_cluster
from running_cluster import run_command

MODEL = "shapeshift"
MESSAGES: Any = [{"role": "user", "content": "How warm is it in Oslo?"}]
PLAIN_TEMPLATE = "{% for m in messages %}<s>{{ m.role }}\n{{ m.content }}</s>{% endfor %}<s>assistant\n"
NATIVE_TEMPLATE = (
    "{% for tool in tools or [] %}{{ tool | tojson }}{% endfor %}{% for m in messages %}<s>{{ m.role }}\n{{ m.content }}"
    '{% for call in m.tool_calls or [] %}<tool_call>{"name": "{{ call.function.name }}", "arguments": '
    "{{ call.function.arguments | tojson }}}</tool_call>{% endfor %}</s>{% endfor %}<s>assistant\n"
)


class Location(pydantic.BaseModel):
    city: Literal["Oslo", "Malmö"]
    days: int = pydantic.Field(ge=1, le=7)


class Report(pydantic.BaseModel):
    title: str = pydantic.Field(max_length=8)
    locations: list[Location] = pydantic.Field(min_length=1, max_length=2)
    is_final: bool | None


TOOLS: Any = [
    openai.pydantic_function_tool(Location, name="get_weather"),
    {"type": "function", "function": {"name": "get_time"}},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("cluster")
    vocabulary_size = save_byte_level_tokenizer(directory / "model", chat_template=PLAIN_TEMPLATE)
    save_model(directory / "model", vocab_size=vocabulary_size)
    options = ["--import", str(directory / "model"), "--context-length=2048"]
    with run_cluster(directory, 0, *options, batch_tokens=2048) as cluster:

        def is_healthy() -> bool:
            with suppress(urllib.error.HTTPError):
                return bool(json.loads(cluster.fetch_text("/health")) == {"status": "ok"})
            return False

        cluster.wait_until("a healthy gateway", is_healthy)
        yield cluster


@pytest.fixture(scope="module")
def client(cluster: LocalCluster) -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key(), max_retries=0)


def complete_chat(client: openai.OpenAI, **parameters: Any) -> Any:
    return client.chat.completions.create(**({"model": MODEL, "messages": MESSAGES} | parameters))


def test_every_choice_matches_its_schema(client: openai.OpenAI) -> None:
    completion = client.chat.completions.parse(model=MODEL, messages=MESSAGES, response_format=Report, n=8, seed=1)
    assert {choice.finish_reason for choice in completion.choices} == {"stop"}
    assert all(isinstance(choice.message.parsed, Report) for choice in completion.choices)
    contents = [choice.message.content or "" for choice in completion.choices]
    assert len(set(contents)) > 4
    assert {tuple(json.loads(content)) for content in contents} == {("title", "locations", "is_final")}


def test_json_object_is_valid_if_it_stops(client: openai.OpenAI) -> None:
    choices = complete_chat(client, response_format={"type": "json_object"}, n=8, seed=1, max_tokens=300).choices
    contents = [choice.message.content for choice in choices if choice.finish_reason == "stop"]
    assert contents and all(isinstance(json.loads(content), dict) for content in contents)


def test_a_streamed_call_equals_the_plain_one(client: openai.OpenAI) -> None:
    for seed, tool in enumerate(TOOLS * 2):
        parameters: Any = {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": False}
        choice = complete_chat(client, seed=seed, **parameters).choices[0]
        [call] = choice.message.tool_calls
        assert (choice.finish_reason, choice.message.content) == ("tool_calls", None)
        with client.chat.completions.stream(model=MODEL, messages=MESSAGES, seed=seed, **parameters) as stream:
            [streamed] = stream.get_final_completion().choices[0].message.tool_calls or []
        assert (streamed.function.name, streamed.function.arguments) == (call.function.name, call.function.arguments)
        assert call.function.arguments == "{}" or Location.model_validate_json(call.function.arguments)
        assert call.function.name == tool["function"]["name"]


def test_tool_choice(client: openai.OpenAI) -> None:
    named = {"type": "function", "function": {"name": "get_time"}}
    for choice in complete_chat(client, tools=TOOLS, tool_choice=named, n=4).choices:
        assert [call.function.name for call in choice.message.tool_calls] == ["get_time"]
    choices = complete_chat(client, tools=TOOLS, tool_choice="required", n=8, seed=1).choices
    call_ids = [call.id for choice in choices for call in choice.message.tool_calls]
    assert len(set(call_ids)) == len(call_ids) > len(choices)
    for tool_choice in ("auto", "none"):
        message = complete_chat(client, tools=TOOLS, tool_choice=tool_choice, max_tokens=20, seed=1).choices[0].message
        assert message.content and not message.tool_calls
    completion = client.chat.completions.parse(
        model=MODEL, messages=MESSAGES, tools=TOOLS[:1], response_format=Location, n=16, seed=1, temperature=2
    )
    kinds = {(bool(choice.message.tool_calls), bool(choice.message.parsed)) for choice in completion.choices}
    assert kinds == {(True, False), (False, True)}


def test_langchain_agent_runs_a_tool_and_reads_its_result(cluster: LocalCluster) -> None:
    cities = []

    def get_weather(city: Literal["Oslo", "Malmö"]) -> str:
        """Returns the temperature."""
        cities.append(city)
        return "12 degrees"

    @wrap_model_call
    def require_first_call(request: Any, handler: Callable[[Any], Any]) -> Any:
        return handler(request.override(tool_choice="get_weather") if len(request.messages) == 1 else request)

    api_key = pydantic.SecretStr(cluster.read_api_key())
    model = ChatOpenAI(model=MODEL, base_url=f"{cluster.url}/v1", api_key=api_key, max_completion_tokens=150, seed=1)
    messages = create_agent(model, [get_weather], middleware=[require_first_call]).invoke({"messages": MESSAGES})
    assert [message.type for message in messages["messages"]] == ["human", "ai", "tool", "ai"]
    _, first, result, second = messages["messages"]
    assert ([first.tool_calls[0]["args"]["city"]], result.content) == (cities, "12 degrees")
    assert second.usage_metadata["input_token_details"]["cache_read"] >= first.usage_metadata["input_tokens"]
    assert isinstance(model.with_structured_output(Location).invoke("Where?"), Location)


def test_neutral_values_change_nothing(client: openai.OpenAI) -> None:
    neutral_values = {"tools": [], "tool_choice": "auto", "response_format": {"type": "text"}, "logit_bias": {}}
    extensions = {"repetition_penalty": 1.0, "min_p": 0.0, "min_tokens": 0, "ignore_eos": False}
    expected = complete_chat(client, seed=1, max_tokens=8).choices
    assert complete_chat(client, seed=1, max_tokens=8, extra_body=extensions, **neutral_values).choices == expected


def create_format(schema: Any) -> Any:
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": schema, "strict": True}}}


@pytest.mark.parametrize(
    ("parameters", "expected_text"),
    [
        (create_format({"enum": [f"value {index}" for index in range(6000)]}), "at most 65536"),
        (create_format({"type": "array", "uniqueItems": True}), "uniqueItems"),
        (create_format({"$ref": "other.json#/a"}), "unsupported"),
        (create_format({"type": "integer", "minimum": 2, "maximum": 1}), "unsupported"),
        (create_format({"type": "string", "pattern": "("}), "unsupported"),
        (
            create_format(
                {"allOf": [{"anyOf": [{"required": [f"{it}{index}"]} for it in "ab"]} for index in range(40)]}
            ),
            "too complex",
        ),
        ({"response_format": {"type": "yaml"}}, "yaml"),
        ({"tools": TOOLS[1:] * 129}, "at most 128"),
        ({"tools": TOOLS[1:] * 2}, "unique"),
        ({"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "other"}}}, "tool_choice"),
        ({"tool_choice": "required"}, "tool_choice"),
    ],
)
def test_refusals_are_clear_and_free(client: openai.OpenAI, parameters: Any, expected_text: str) -> None:
    balance = client.get("/balance", cast_to=object)
    with pytest.raises(openai.BadRequestError, match=expected_text):
        complete_chat(client, **parameters)
    assert client.get("/balance", cast_to=object) == balance


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_a_template_with_tools_gives_the_prompt_of_transformers(cluster: LocalCluster, client: openai.OpenAI) -> None:
    run_command("propose", "configure", f"serving.chat_template={NATIVE_TEMPLATE}", "--data-dir", cluster.directory)
    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(cluster.directory.parents[1] / "model")

    def create_messages(arguments: Any) -> Any:
        call = {"id": "1", "type": "function", "function": {"name": "get_weather", "arguments": arguments}}
        result = {"role": "tool", "tool_call_id": "1", "content": "12"}
        return [*MESSAGES, {"role": "assistant", "content": "", "tool_calls": [call]}, result]

    arguments = {"days": 1, "city": "Oslo"}
    text = tokenizer.apply_chat_template(
        create_messages(arguments), TOOLS, chat_template=NATIVE_TEMPLATE, tokenize=False
    )
    options: Any = {"model": MODEL, "max_tokens": 8, "temperature": 0}
    expected = client.completions.create(prompt=tokenizer.encode(text, add_special_tokens=False), **options)
    assert expected.usage
    expected_answer = (expected.usage.prompt_tokens, expected.choices[0].text)

    def has_expected_answer() -> bool:
        messages = create_messages(json.dumps(arguments))
        answer = complete_chat(client, messages=messages, tools=TOOLS, tool_choice="none", **options)
        return (answer.usage.prompt_tokens, answer.choices[0].message.content) == expected_answer

    cluster.wait_until("an answer under the new template", has_expected_answer)


def test_health_names_a_missing_stage(cluster: LocalCluster) -> None:
    def has_reason() -> bool:
        try:
            cluster.fetch_text("/health")
        except urllib.error.HTTPError as error:
            return error.code == 503 and "stage 1" in json.load(error)["error"]["detail"]
        return False

    nodes = cluster.kill_stage(1)
    cluster.wait_until("an unhealthy gateway", has_reason)
    cluster.restart_nodes(nodes)
