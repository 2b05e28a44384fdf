"""A schema can hurt only its own request, and no complete strict answer violates it. The models are random."""

import json
import os
import re
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any

import jsonschema  # type: ignore[import-untyped]
import openai
import pytest
from imported_models import (
    PARAGRAPH,
    TOKENIZERS,
    save_byte_level_tokenizer,
    save_llama_tokenizer,
    save_model,
    save_tokenizer,
)
from local_cluster import LocalCluster, run_cluster
from random_schemas import create_root_schema

TEMPLATE = "{% for m in messages %}{{ m.role }} {{ m.content }} {% endfor %}assistant"
SCHEMA_COUNT = int(os.environ.get("SHAPESHIFT_SCHEMA_COUNT", "40"))


def create_chain(definition_count: int, reference: dict[str, Any], keys: str) -> dict[str, Any]:
    """Returns a schema in which the properties `keys` of each definition have the type of the next one."""
    definitions = {
        f"T{index}": {
            "type": "object",
            "properties": dict.fromkeys(keys, reference | {"$ref": f"#/$defs/T{index + 1}"}),
        }
        for index in range(definition_count)
    }
    return {"$ref": "#/$defs/T0", "$defs": definitions | {f"T{definition_count}": {"type": "object"}}}


COSTLY_SCHEMAS = {
    "deep": create_chain(400, {}, "a"),
    "wide": {"type": "object", "required": [str(index) for index in range(8000)]},
    "exponential": create_chain(21, {"type": "object"}, "ab"),
    "slow": {"type": "string", "pattern": "(?i)" + r"\p{Any}" * 7000},
}


def create_client(cluster: LocalCluster) -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key(), max_retries=0)


def create_chat(client: openai.OpenAI, schema: Any, is_strict: bool = True, **parameters: Any) -> Any:
    response_format = {"type": "json_schema", "json_schema": {"name": "a", "schema": schema, "strict": is_strict}}
    defaults = {"model": "shapeshift", "messages": [{"role": "user", "content": "a"}], "seed": 1}
    return client.chat.completions.create(**(defaults | {"response_format": response_format} | parameters))


def complete_chat(client: openai.OpenAI, schema: Any, **parameters: Any) -> Any:
    return create_chat(client, schema, **parameters).choices


@contextmanager
def serve_model(directory: Path, vocabulary_size: int) -> Iterator[LocalCluster]:
    save_model(directory / "model", vocab_size=vocabulary_size, initializer_range=0.02)
    options = ["--import", str(directory / "model"), "--context-length=2048"]
    with run_cluster(directory, 0, *options, batch_tokens=2048) as cluster:

        def has_answer() -> bool:
            with suppress(openai.InternalServerError):
                return bool(complete_chat(create_client(cluster), {}, response_format=None, max_tokens=1))
            return False

        cluster.wait_until("an answer", has_answer)
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("cluster")
    with serve_model(directory, save_byte_level_tokenizer(directory / "model", chat_template=TEMPLATE)) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> openai.OpenAI:
    return create_client(cluster)


def check_pattern(validator: Any, pattern: str, instance: Any, _: Any) -> Iterator[Any]:
    """Applies the classes of ECMA-262, which differ from Python's."""
    spaces = r"\t-\r \xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff"
    for old, new in [(r"\s", f"[{spaces}]"), (r"\S", f"[^{spaces}]"), (".", r"[^\n\r\u2028\u2029]"), ("$", r"\Z")]:
        pattern = pattern.replace(old, new)
    if validator.is_type(instance, "string") and not re.search(pattern, instance, re.ASCII):
        yield jsonschema.ValidationError(f"{instance!r} does not match {pattern!r}")


def check_random_schemas(client: openai.OpenAI, first_seed: int) -> None:
    validator_class = jsonschema.validators.extend(jsonschema.Draft202012Validator, {"pattern": check_pattern})
    complete_count = 0
    for seed in range(first_seed, first_seed + SCHEMA_COUNT):
        schema = create_root_schema(Random(seed))
        tool = {"type": "function", "function": {"name": "f", "strict": True, "parameters": schema}}
        tool_options = {"tools": [tool], "tool_choice": {"type": "function", "function": {"name": "f"}}}
        try:
            choices = complete_chat(
                client, schema, n=4, max_tokens=200, seed=seed, **(tool_options if seed % 4 == 0 else {})
            )
        except openai.BadRequestError as error:
            assert re.search("distinct keys|context length", error.message), f"seed={seed}, schema={json.dumps(schema)}"
            continue
        for message in [choice.message for choice in choices if choice.finish_reason != "length"]:
            text = message.tool_calls[0].function.arguments if message.tool_calls else message.content
            validator_class(schema, format_checker=jsonschema.FormatChecker()).validate(json.loads(text))
            complete_count += 1
    assert complete_count >= 2 * SCHEMA_COUNT


def test_answers_match_random_schemas_with_a_byte_level_tokenizer(client: openai.OpenAI) -> None:
    check_random_schemas(client, 0)


def test_answers_match_random_schemas_with_a_sentence_piece_tokenizer(tmp_path: Path) -> None:
    with serve_model(tmp_path, save_llama_tokenizer(tmp_path / "model", chat_template=TEMPLATE)) as cluster:
        check_random_schemas(create_client(cluster), 1_000_000)


def test_a_tokenizer_whose_decoder_inserts_spaces_refuses_schemas(tmp_path: Path) -> None:
    tokenizer = TOKENIZERS.Tokenizer(TOKENIZERS.models.WordPiece(unk_token="[UNK]"))
    tokenizer.pre_tokenizer = TOKENIZERS.pre_tokenizers.BertPreTokenizer()
    tokenizer.decoder = TOKENIZERS.decoders.WordPiece()
    tokenizer.train_from_iterator([PARAGRAPH, '"yes"'], TOKENIZERS.trainers.WordPieceTrainer(special_tokens=["[UNK]"]))
    with (
        serve_model(tmp_path, save_tokenizer(tmp_path / "model", tokenizer, {"chat_template": TEMPLATE})) as cluster,
        pytest.raises(openai.BadRequestError, match="decoder changes the text"),
    ):
        complete_chat(create_client(cluster), {"enum": ["yes"]})


def read_charged_amount(cluster: LocalCluster) -> int:
    def read_balance() -> Any:
        return create_client(cluster).get("/balance", cast_to=object)

    cluster.wait_until("the end of all reservations", lambda: read_balance()["reserved_amount"] == 0)
    return int(read_balance()["charged_amount"])


def test_an_answer_that_only_the_grammar_accepts_fails_and_is_free(
    cluster: LocalCluster, client: openai.OpenAI
) -> None:
    # The refusal of `minProperties` does not look into `default`, so the grammar repeats the only key.
    pairs = {"patternProperties": {"^a$": {"const": 1}}, "additionalProperties": False, "minProperties": 2}
    schema = {"$ref": "#/default", "default": pairs | {"type": "object", "maxProperties": 2}}
    tool = {"type": "function", "function": {"name": "f", "strict": True, "parameters": schema}}
    charged_amount = read_charged_amount(cluster)
    with pytest.raises(openai.BadRequestError, match="fails the strict schema of response_format"):
        complete_chat(client, schema)
    with pytest.raises(openai.BadRequestError, match="fails the strict schema of f"):
        complete_chat(client, {}, tools=[tool], tool_choice="required")
    assert read_charged_amount(cluster) == charged_amount


def test_a_stop_string_within_json_gives_length(client: openai.OpenAI) -> None:
    [choice] = complete_chat(client, {"const": {"a": "b, c"}}, stop=",")
    assert (choice.message.content, choice.finish_reason) == ('{"a": "b', "length")
    tool = {"type": "function", "function": {"name": "f"}}
    [choice] = complete_chat(client, {}, response_format=None, tools=[tool], tool_choice="required", stop=",")
    assert (choice.message.tool_calls, choice.finish_reason) == (None, "length")


def test_the_last_allowed_token_can_complete_an_answer(client: openai.OpenAI) -> None:
    [choice] = complete_chat(client, {"const": 7}, max_tokens=1)
    assert (choice.message.content, choice.finish_reason) == ("7", "stop")


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "string", "pattern": r"^(?!\.)[a-z.]+$"},
        {"type": "string", "pattern": r"\bticket\b"},
        {"type": "object", "patternProperties": {"^(?!a)": {}}},
    ],
)
def test_an_unsupported_pattern_is_ignored_unless_strict(client: openai.OpenAI, schema: Any) -> None:
    assert complete_chat(client, schema, is_strict=False, max_tokens=3)[0].message.content
    with pytest.raises(openai.BadRequestError, match=r"the pattern .* cannot be enforced"):
        complete_chat(client, schema)


def read_peak_bytes(process_id: int) -> int:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    return int(fields["VmHWM"].split()[0]) << 10


def list_children(process_id: int) -> list[int]:
    child_ids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(path.read_text().rsplit(")", 1)[1].split()[1]) == process_id:
                child_ids.append(int(path.parent.name))
    return child_ids


def find_gateway_id(cluster: LocalCluster) -> int:
    return int(next(node["pid"] for node in cluster.read_nodes() if Path(node["data_dir"]).name == "node-000"))


def test_costly_schemas_affect_only_their_own_requests(cluster: LocalCluster, client: openai.OpenAI) -> None:
    gateway_id = find_gateway_id(cluster)
    initial_bytes, expected = read_peak_bytes(gateway_id), complete_chat(client, {"enum": ["yes", "no"]})

    def read_outcome(schema: Any) -> str:
        try:
            return str(complete_chat(client, schema, max_tokens=3)[0].finish_reason)
        except openai.BadRequestError as error:
            return error.message

    with ThreadPoolExecutor(len(COSTLY_SCHEMAS)) as executor:
        futures = {name: executor.submit(read_outcome, schema) for name, schema in COSTLY_SCHEMAS.items()}
        assert complete_chat(client, {"enum": ["yes", "no"]}) == expected
    outcomes = {name: future.result() for name, future in futures.items()}
    assert outcomes["deep"] in ("stop", "length") and "MiB of memory" in outcomes["exponential"], outcomes
    assert "CPU time" in outcomes["slow"], outcomes
    assert read_peak_bytes(gateway_id) - initial_bytes < 200 << 20


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_an_answer_outlasts_its_worker(cluster: LocalCluster, client: openai.OpenAI, signal_number: int) -> None:
    schema, parameters = {"type": "string", "minLength": 1500, "maxLength": 1500}, {"max_tokens": 1900}
    [expected] = complete_chat(client, schema, **parameters)
    stream = create_chat(client, schema, stream=True, **parameters)
    first_text = next(stream).choices[0].delta.content or ""
    worker_ids = list_children(find_gateway_id(cluster))
    assert worker_ids
    for worker_id in worker_ids:
        with suppress(ProcessLookupError):
            os.kill(worker_id, signal_number)
    assert first_text + "".join(chunk.choices[0].delta.content or "" for chunk in stream) == expected.message.content


def test_many_choices_pass_a_schema_with_many_unicode_patterns(client: openai.OpenAI) -> None:
    fields = {str(length): {"type": "string", "pattern": rf"^[\p{{L}} ]{{1,{length}}}$"} for length in range(60, 140)}
    items = {"type": "object", "properties": fields, "additionalProperties": False}
    choices = complete_chat(client, {"type": "array", "items": items, "maxItems": 0}, n=64, max_tokens=60)
    assert [json.loads(choice.message.content) for choice in choices] == [[]] * 64
