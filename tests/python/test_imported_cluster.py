"""Starts a cluster from a small Hugging Face model, compares it with transformers, and continues its training."""

import json
import shutil
import tomllib
from pathlib import Path
from typing import Any

import openai
import pytest
import torch
from imported_models import (
    PARAGRAPH,
    TRANSFORMERS,
    save_byte_level_tokenizer,
    save_llama_tokenizer,
    save_model,
    update_json,
)
from local_cluster import SMALL_MODEL_CONFIG, run_cluster
from running_cluster import run_command, try_command

PROBE_TEXT = b"A pipeline divides a model into stages, and each stage passes its activations"
PROBE_SHAPE = (2, 32)
# The rates for a model whose weights are random.
PRETRAINING_OPTIMIZER = """
[optimizer]
muon_learning_rate = 0.06
boundary_learning_rate = 0.002
embedding_learning_rate = 0.15
head_learning_rate = 3.0
"""
CHAT_TEMPLATE = """{{ bos_token }}{{ strftime_now('%C') }}{{ pad_token }}{{ unk_token }}{{ sep_token is defined }}
{% if tools is not none or documents is not none or tools is iterable %}tools{% endif %}
{% for message in messages %}
    {% if message.role == 'assistant' %}
        {%- generation %}
{{ message | tojson }}{{ message.content }}{{ eos_token }}
        {% endgeneration -%}
    {% else %}
{{ message | tojson(indent=1, sort_keys=true) }}{{ eos_token }}
{{- [message.content, none, 1.5, {}] | tojson(ensure_ascii=true, separators=(',', ':')) }}
    {% endif %}
{% endfor %}{{ tools }}
"""
# With a rope_theta of 100, a head of 16 elements has unchanged, interpolated and divided frequencies.
LLAMA3_ROPE_SCALING = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
TOOL_CALL = {"id": "1", "type": "function", "function": {"name": "add", "arguments": '{"a": 1}'}}
MESSAGES: list[Any] = [
    {"role": "user", "content": "<a> & 'é🙂'"},
    {"role": "assistant", "content": None, "tool_calls": [TOOL_CALL]},
    {"role": "tool", "content": "2", "name": "add", "tool_call_id": "1"},
]


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_imported_model_is_served_and_trained(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("local_cluster.SMALL_MODEL_CONFIG", SMALL_MODEL_CONFIG + PRETRAINING_OPTIMIZER)
    model = save_model(tmp_path / "model")
    tokens = torch.tensor(list(PROBE_TEXT))
    inputs, targets = tokens[:64].view(PROBE_SHAPE), tokens[1:65]
    expected = -torch.nn.functional.cross_entropy(model(inputs).logits.flatten(0, 1), targets, reduction="none")

    options = ["--import", tmp_path / "model", "--context-length", 64]
    with run_cluster(tmp_path, 0, *map(str, options)) as cluster:
        cluster.wait_until("a rotation", lambda: cluster.run_json_command("status", "--json")["rotation_count"])
        # A node outside stage 0 has received its stage over the network, and probes through a gateway.
        result = try_command("probe", "--json", "--data-dir", cluster.directory / "node-008")
        assert json.loads(result.stdout)["log_probabilities"] == pytest.approx(expected.tolist(), abs=1e-3)

        # This is the request of lm-evaluation-harness's likelihood tasks.
        client = openai.OpenAI(base_url=cluster.url + "/v1", api_key=cluster.read_api_key())
        reply: Any = client.completions.create(
            model="shapeshift", prompt=inputs.tolist(), echo=True, logprobs=1, max_tokens=1, temperature=0
        )
        top_values = model(inputs).logits.log_softmax(-1).amax(-1)
        for choice, scores, maxima in zip(reply.choices, expected.view(PROBE_SHAPE), top_values, strict=True):
            assert choice.logprobs.token_logprobs[0] is None
            assert choice.logprobs.token_logprobs[1:-1] == pytest.approx(scores[:-1].tolist(), abs=1e-3)
            reported_maxima = [max(values.values()) for values in choice.logprobs.top_logprobs[1:]]
            assert reported_maxima == pytest.approx(maxima.tolist(), abs=1e-3)

    report_file = tmp_path / "report.json"
    result = try_command("local", "--data-dir", cluster.directory, *options, "--steps", 20, "--report", report_file)
    assert result.returncode == 0, result.stderr
    report = json.loads(report_file.read_text())
    assert report["validation_loss"] < report["loss_curve"][0] - 1
    usage = json.loads(try_command("usage", "--json", "--data-dir", cluster.directory).stdout)
    assert sum(row["training_tokens"] for row in usage["volunteers"]) == 3 * report["saved_tokens"]


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_rope_scaling_and_head_dim_match_transformers(tmp_path: Path) -> None:
    directory = tmp_path / "model"
    unscaled_model = save_model(directory, head_dim=16, rope_theta=100.0)
    update_json(directory / "config.json", rope_theta=100.0, rope_parameters=None, rope_scaling=LLAMA3_ROPE_SCALING)
    tokens = torch.tensor(list(PROBE_TEXT[:60]))
    expected, unscaled = (
        model(tokens[None]).logits[0, :-1].log_softmax(-1).gather(1, tokens[1:, None]).flatten().tolist()
        for model in [TRANSFORMERS.AutoModelForCausalLM.from_pretrained(directory), unscaled_model]
    )
    assert unscaled != pytest.approx(expected, abs=0.1)
    with run_cluster(tmp_path, 0, "--import", str(directory), "--context-length", "64") as cluster:
        client = openai.OpenAI(base_url=cluster.url + "/v1", api_key=cluster.read_api_key())
        reply: Any = client.completions.create(
            model="shapeshift", prompt=tokens.tolist(), echo=True, logprobs=0, max_tokens=1
        )
        assert reply.choices[0].logprobs.token_logprobs[1:-1] == pytest.approx(expected, abs=1e-4)


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
@pytest.mark.parametrize(
    ("model_type", "settings"),
    [
        ("qwen2", {"tie_word_embeddings": True}),
        ("qwen3", {"head_dim": 16}),
        ("mistral", {"sliding_window": 64}),
    ],
)
def test_other_architectures_match_transformers_across_rotations_and_train(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, model_type: str, settings: dict[str, Any]
) -> None:
    monkeypatch.setattr("local_cluster.SMALL_MODEL_CONFIG", SMALL_MODEL_CONFIG + PRETRAINING_OPTIMIZER)
    directory = tmp_path / "model"
    # Like Qwen's, the embedding has more rows than the tokenizer has tokens.
    model = save_model(directory, model_type, vocab_size=save_byte_level_tokenizer(directory) + 100, **settings)
    tokens = torch.tensor(TRANSFORMERS.AutoTokenizer.from_pretrained(directory).encode(PROBE_TEXT.decode() * 3)[:56])
    expected = model(tokens[None]).logits[0, :-1].log_softmax(-1).gather(1, tokens[1:, None]).flatten().tolist()
    expected_tokens = model.generate(tokens[None], max_new_tokens=8, do_sample=False)[0, len(tokens) :].tolist()

    options = ["--import", str(directory), "--context-length", "64"]
    with run_cluster(tmp_path, 0, *options) as cluster:
        client = openai.OpenAI(base_url=cluster.url + "/v1", api_key=cluster.read_api_key())
        parameters: Any = {"model": "shapeshift", "logprobs": 0, "max_tokens": 8}
        epochs = set()

        def compare_answer() -> bool:
            reply: Any = client.completions.create(prompt=tokens.tolist(), echo=True, temperature=0, **parameters)
            assert reply.choices[0].logprobs.token_logprobs[1 : len(tokens)] == pytest.approx(expected, abs=1e-3)
            assert reply.choices[0].logprobs.token_ids[len(tokens) :] == expected_tokens
            epochs.add(reply.epoch)
            return len(epochs) == 3

        cluster.wait_until("answers from three epochs", compare_answer)
        assert len(client.completions.create(prompt="A", temperature=2, n=8, **parameters).choices) == 8

    run_command("local", "--data-dir", cluster.directory, *options, "--steps=20", f"--report={tmp_path}/report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["validation_loss"] < report["loss_curve"][0] - 1


def test_import_writes_a_configuration_that_init_accepts(tmp_path: Path) -> None:
    save_model(tmp_path / "model")
    assert try_command("import", tmp_path / "model", "--stages", 4, "--output", tmp_path / "stages").returncode == 0
    assert try_command("prepare", "--output", tmp_path / "dataset").returncode == 0
    keys = [try_command("keygen", "--output", tmp_path / f"{index}.key").stdout.strip() for index in range(6)]
    arguments = [f"--founder={key}" for key in keys[:3]] + [f"--voter={key}@127.0.0.1:9" for key in keys[3:]]
    arguments += [f"--config={tmp_path}/stages/config.toml", f"--dataset={tmp_path}/dataset"]
    result = try_command("init", *arguments, "--stages", 5, "--output", tmp_path / "genesis.json")
    assert "imported_digests" in result.stderr
    result = try_command("init", *arguments, "--output", tmp_path / "genesis.json")
    assert result.returncode == 0, result.stderr
    assert len(json.loads((tmp_path / "genesis.json").read_text())["config"]["imported_digests"]) == 4


def test_chat_answers_equal_those_of_transformers(tmp_path: Path) -> None:
    directory = tmp_path / "model"
    vocabulary_size = save_llama_tokenizer(directory, legacy=False, chat_template=CHAT_TEMPLATE)
    update_json(directory / "special_tokens_map.json", pad_token="<pad>")
    model = save_model(directory, vocab_size=vocabulary_size, max_position_embeddings=1024)
    # With small embeddings, every token of an answer would be the same.
    model.model.embed_tokens.weight.data *= 10
    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(directory)
    # Every answer then starts with a space marker, which decoding must strip.
    other_tokens = [token for name, token in tokenizer.get_vocab().items() if not name.startswith("▁")]
    model.lm_head.weight.data[other_tokens] = 0
    prompts = [
        tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_tensors="pt")["input_ids"]
        for messages in [MESSAGES[:1], MESSAGES]
    ]
    tokens = model.generate(prompts[0], max_new_tokens=6, do_sample=False)[0, -6:].tolist()
    model.config.eos_token_id = [max(tokens, key=tokens.index)]
    model.save_pretrained(directory)
    (directory / "generation_config.json").unlink()
    model = TRANSFORMERS.AutoModelForCausalLM.from_pretrained(directory)
    answers = [model.generate(prompt, max_new_tokens=12, do_sample=False)[0, prompt.shape[1] :] for prompt in prompts]
    texts = [tokenizer.decode(answer[answer != model.config.eos_token_id[0]]) for answer in answers]
    assert 1 < len(answers[0]) <= 6

    with run_cluster(tmp_path, 0, "--import", str(directory), "--context-length", "1024") as cluster:
        options = ["--data-dir", cluster.directory, "--temperature", 0, "--max-tokens", 12]
        assert run_command("generate", *options, "--chat", MESSAGES[0]["content"]).stdout == texts[0] + "\n"
        client = openai.OpenAI(base_url=cluster.url + "/v1", api_key=cluster.read_api_key())
        reply: Any = client.chat.completions.create(
            model="shapeshift", messages=MESSAGES, temperature=0, max_tokens=12, logprobs=True
        )
        assert (reply.usage.prompt_tokens, reply.choices[0].message.content) == (prompts[1].shape[1], texts[1])
        expected = model(prompts[1]).logits[0, -1].log_softmax(0).max().item()
        assert reply.choices[0].logprobs.content[0].logprob == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize(
    ("file_name", "settings", "expected_error"),
    [
        ("config.json", {"rope_parameters": {"type": "linear", "factor": 2}}, "rope_parameters.type"),
        ("config.json", {"is_causal": False}, "is_causal"),
        ("config.json", {"model_type": "mistral", "sliding_window": 100}, "sliding_window"),
        ("config.json", {"model_type": "qwen3"}, "k_norm.weight: missing"),
        ("config.json", {"max_position_embeddings": 64}, "max_position_embeddings"),
        ("tokenizer_config.json", {"chat_template": "{{ missing_function() }}"}, "cannot render a test chat"),
    ],
)
def test_import_refuses_a_model_that_would_answer_differently(
    tmp_path: Path, file_name: str, settings: dict[str, object], expected_error: str
) -> None:
    save_model(tmp_path / "model", vocab_size=save_llama_tokenizer(tmp_path / "model"))
    update_json(tmp_path / "model" / file_name, **settings)
    result = try_command(
        "import", tmp_path / "model", "--stages=3", "--context-length=128", f"--output={tmp_path}/stages"
    )
    assert expected_error in result.stderr
    assert not (tmp_path / "stages").exists()


def test_configuration_without_steps_only_serves(tmp_path: Path) -> None:
    save_model(tmp_path / "model", max_position_embeddings=48)
    (tmp_path / "serving.toml").write_text('[serving]\nvalidation_interval = "2s"\nvalidation_tokens = 2048\n')
    options = [f"--import={tmp_path}/model", f"--config={tmp_path}/serving.toml", f"--report={tmp_path}/report.json"]
    # The second command resumes the run.
    for _ in range(2):
        run_command("local", "--data-dir", tmp_path / "data", "--stages=2", "--time-limit=1s", *options)
        assert json.loads((tmp_path / "report.json").read_text())["saved_step"] == 0
    assert json.loads((tmp_path / "data/genesis.json").read_text())["config"]["model"]["sequence_length"] == 48


def test_default_optimizer_improves_a_trained_model(tmp_path: Path) -> None:
    model = save_model(tmp_path / "model", initializer_range=0.02)
    (tmp_path / "corpus.txt").write_text(PARAGRAPH * 100)
    sequences = torch.tensor(list((PARAGRAPH + PARAGRAPH[:32]).encode())).unfold(0, 33, 1)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.005)
    for _ in range(60):
        optimizer.zero_grad()
        model(sequences, labels=sequences).loss.backward()
        optimizer.step()
    model.save_pretrained(tmp_path / "model")
    initial_loss = model(sequences, labels=sequences).loss.item()

    options = ["--stages=2", "--context-length=32", "--batch-tokens=2048"]
    run_command("import", tmp_path / "model", *options, "--output", tmp_path / "stages")
    options += [f"--corpus={tmp_path}/corpus.txt", "--keep-blank-lines", f"--report={tmp_path}/report.json", "--seed=1"]
    run_command("local", "--data-dir", tmp_path / "data", "--import", tmp_path / "model", *options, "--steps=10")
    report = json.loads((tmp_path / "report.json").read_text())
    assert max(report["loss_curve"]) < initial_loss + 0.1
    assert report["validation_loss"] < initial_loss
    written_config = tomllib.loads((tmp_path / "stages/config.toml").read_text())
    run_config = json.loads((tmp_path / "data/genesis.json").read_text())["config"]
    for name, value in written_config["optimizer"].items():
        assert value == pytest.approx(run_config["optimizer"][name]), name
    run_command("reference", "--import", tmp_path / "model", *options, "--steps=10")
    reference_report = json.loads((tmp_path / "report.json").read_text())
    assert reference_report["validation_loss"] == pytest.approx(report["validation_loss"], abs=0.01)


def test_run_of_the_first_release_resumes_with_its_original_command(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shutil.unpack_archive(Path(__file__).parents[1] / "fixtures/v1/imported.tar.gz", tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    command = Path("command.txt").read_text().split()
    run_command(*command, "--report=report.json")
    report, expected = (json.loads(Path(name).read_text()) for name in ["report.json", "expected-report.json"])
    assert report["saved_step"] == expected["saved_step"]
    assert report["validation_loss"] == pytest.approx(expected["validation_loss"], abs=1e-3)
    Path("corpus/new.txt").write_text(PARAGRAPH)
    assert "the tokens differ" in try_command(*command).stderr
