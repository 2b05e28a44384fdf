"""Published checkpoints answer through the `openai` client while the run trains, rotates, restarts and rolls back."""

import itertools
import os
import random
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import openai
import pytest
from gateways import compute_cost, create_account
from local_cluster import LocalCluster, run_cluster
from running_cluster import run_command, try_command

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@dataclass
class PublishingRun:
    cluster: LocalCluster
    client: openai.OpenAI
    # By name, the answer that the default model gave while the published step was the saved one.
    expected_answers: dict[str, Any]

    def propose(self, *arguments: object) -> None:
        run_command("propose", *arguments, "--data-dir", self.cluster.directory)

    def get_refusal(self, *arguments: object) -> str:
        result = try_command("propose", *arguments, "--data-dir", self.cluster.directory)
        assert result.returncode != 0
        return str(result.stderr)

    def fetch_status(self) -> Any:
        return self.cluster.run_json_command("status", "--json")

    def score_prompt(self, model: str, **parameters: Any) -> Any:
        """Sends the request with which lm-evaluation-harness scores a document."""
        options = {"prompt": "One morning, the", "max_tokens": 8, "temperature": 0, "echo": True, "logprobs": 1}
        return self.client.completions.create(model=model, **(options | parameters))

    def check_answer(self, name: str) -> int:
        """Returns the answer's epoch."""
        answer, expected = self.score_prompt(name), self.expected_answers[name]
        assert (answer.model, answer.step, answer.choices[0].text) == (name, expected.step, expected.choices[0].text)
        scores, expected_scores = (it.choices[0].logprobs.token_logprobs[1:] for it in (answer, expected))
        assert scores == pytest.approx(expected_scores, abs=1e-3)
        return int(answer.epoch)

    def check_rotation(self, name: str) -> None:
        first_epoch = self.check_answer(name)
        self.cluster.wait_until("an answer from a later epoch", lambda: self.check_answer(name) > first_epoch)

    def pause_at_checkpoint(self, min_step: int) -> Any:
        """Returns the default model's answer at the checkpoint."""
        self.cluster.wait_until("training", lambda: self.fetch_status()["saved_step"] >= min_step)
        self.propose("pause")
        self.propose("checkpoint")
        step = self.fetch_status()["saved_step"]
        self.cluster.wait_until("the check of the saved step", lambda: self.score_prompt("shapeshift").step == step)
        return self.score_prompt("shapeshift")


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[PublishingRun]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), 100_000, rotation_interval="1s") as cluster:
        client = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key())
        run = PublishingRun(cluster, client, {})
        cluster.wait_until("a rotation", lambda: run.fetch_status()["rotation_count"] > 0)
        assert run.score_prompt("any-name").model == "shapeshift"
        step = 0
        for name, options in [("first", []), ("org/second", ["--context-length", 300])]:
            run.expected_answers[name] = run.pause_at_checkpoint(step + 20)
            step = run.expected_answers[name].step
            run.propose("resume")
            run.propose("publish", name, "--step", step, *options)
        yield run


def test_published_models_keep_their_answers_during_training_and_rotations(run: PublishingRun) -> None:
    first, second = run.expected_answers.values()
    assert first.choices[0].logprobs.token_logprobs != second.choices[0].logprobs.token_logprobs
    run.cluster.wait_until("a newer default model", lambda: run.score_prompt("shapeshift").step > second.step)
    for name in run.expected_answers:
        run.check_rotation(name)
    parts = run_command("generate", "--model", "first", "--json", "a", "--data-dir", run.cluster.directory)
    assert f'"step":{first.step},' in parts.stdout


def test_each_model_has_its_own_context_length(run: PublishingRun) -> None:
    lengths = {model.id: model.model_dump()["context_length"] for model in run.client.models.list()}
    assert lengths == {"shapeshift": 128, "first": 128, "org/second": 300}
    assert run.client.models.retrieve("org/second").id == "org/second"
    assert run.score_prompt("org/second", prompt="a" * 290).usage.total_tokens == 298
    with pytest.raises(openai.BadRequestError, match="context length is 128"):
        run.score_prompt("first", prompt="a" * 290)


def test_an_idempotency_key_belongs_to_one_model(run: PublishingRun) -> None:
    headers = {"Idempotency-Key": "key"}
    run.score_prompt("first", extra_headers=headers)
    with pytest.raises(openai.ConflictError):
        run.score_prompt("org/second", extra_headers=headers)


def test_refusals(run: PublishingRun) -> None:
    step = run.expected_answers["first"].step
    with pytest.raises(openai.NotFoundError, match="org/second"):
        run.score_prompt("frist")
    assert "ASCII letters" in run.get_refusal("publish", "shapeshift", "--step", step)
    assert "not among the eligible" in run.get_refusal("publish", "other", "--step", 99_999)
    assert "serving.cache_bytes" in run.get_refusal("publish", "other", "--step", step, "--context-length", 10**9)
    assert 'published as "first"' in run.get_refusal("release-checkpoint", "--step", step)
    # The initial weights predate the private basis.
    assert "private basis" in run.get_refusal("publish", "other", "--step", 0)
    assert "private basis" in run.get_refusal("rollback", "--step", 0)


def test_caches_drafts_and_grammars_give_no_wrong_answer_or_charge_under_faults(run: PublishingRun) -> None:
    schema = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}
    formats = [{"type": "text"}, {"type": "json_schema", "json_schema": {"name": "reply", "schema": schema}}]
    # A prefix cache has at least 128 tokens, which is the context of "first".
    run.propose("publish", "long", "--step", run.expected_answers["first"].step, "--context-length", 300)
    prompts = ["One morning, the pipeline sent its activations. " * 3, "The stages rotate. " * 8]
    requests = list(itertools.product(["long", "org/second"], prompts, formats))

    def complete_chat(client: openai.OpenAI, model: str, prompt: str, response_format: Any) -> Any:
        options: Any = {"response_format": response_format, "max_tokens": 20, "temperature": 0, "logprobs": True}
        return client.chat.completions.create(model=model, messages=[{"role": "user", "content": prompt}], **options)

    expected_answers = [complete_chat(run.client, *request) for request in requests]
    answers: list[Any] = []
    has_finished = threading.Event()

    def run_account(account_index: int, api_key: str) -> None:
        client, generator = run.client.with_options(api_key=api_key, max_retries=0), random.Random(account_index)
        sent_prompts, cost = set(), 0
        while not has_finished.is_set():
            request, expected = generator.choice(list(zip(requests, expected_answers, strict=True)))
            may_hit = request[:2] in sent_prompts
            sent_prompts.add(request[:2])
            with suppress(openai.InternalServerError):
                answer = complete_chat(client, *request)
                assert may_hit or answer.usage.prompt_tokens_details.cached_tokens == 0
                assert answer.step == expected.step
                tokens, expected_tokens = (it.choices[0].logprobs.content for it in (answer, expected))
                # A rotation changes the rounding, which can reverse a tie.
                for token, expected_token in itertools.zip_longest(tokens, expected_tokens):
                    assert token.logprob == pytest.approx(expected_token.logprob, abs=1e-3)
                    if token.token_id != expected_token.token_id:
                        break
                cost += compute_cost(answer.usage)
                answers.append(answer)
        balance: Any = client.get("/balance", cast_to=object)
        assert balance["charged_amount"] == cost

    *api_keys, late_key = (create_account(run.cluster, f"account-{index}", 10**8).api_key for index in range(5))
    with ThreadPoolExecutor() as pool:
        accounts = [pool.submit(run_account, *account) for account in enumerate(api_keys)]

        def wait_for_answers() -> None:
            count = len(answers) + 12
            run.cluster.wait_until("12 answers", lambda: len(answers) >= count or any(it.done() for it in accounts))

        try:
            # The next test kills the nodes of stage 1 by their original process IDs.
            for stage_index in [2, 0]:
                wait_for_answers()
                node = [node for node in run.cluster.read_nodes() if node["stage_index"] == stage_index][-1]
                os.kill(node["pid"], signal.SIGKILL)
                wait_for_answers()
                run.cluster.restart_nodes([node])
            wait_for_answers()
            # A hit keeps the epoch of its prefix cache, so only an account without caches must get a later one.
            run.check_rotation("org/second")
            accounts.append(pool.submit(run_account, len(api_keys), late_key))
            run.cluster.wait_until(
                "answers from two epochs",
                lambda: len({answer.epoch for answer in answers}) > 1 or any(it.done() for it in accounts),
            )
        finally:
            has_finished.set()
        assert [account.result() for account in accounts] == [None] * len(accounts)
    assert len({answer.epoch for answer in answers}) > 1
    assert any(answer.usage.prompt_tokens_details.cached_tokens for answer in answers)
    run.propose("unpublish", "long")


def test_published_models_survive_a_restarted_stage_and_a_rollback(run: PublishingRun) -> None:
    run.cluster.restart_nodes(run.cluster.kill_stage(1))

    def is_answering() -> bool:
        with suppress(openai.InternalServerError):
            return run.check_answer("org/second") > 0
        return False

    run.cluster.wait_until("an answer from the restarted stage", is_answering)
    first_step, second_step = (answer.step for answer in run.expected_answers.values())
    run.propose("rollback", "--step", first_step, "--skip-steps", 100)
    run.cluster.wait_until("the new timeline", lambda: run.fetch_status()["saved_step"] > second_step)
    for name in run.expected_answers:
        run.check_rotation(name)


def test_a_name_moves_and_is_withdrawn(run: PublishingRun) -> None:
    checkpoint_labels = set()
    for expected in run.expected_answers.values():
        # The previous test's rollback has abandoned the later checkpoint, which then needs its epoch.
        epoch = min(it["epoch"] for it in run.fetch_status()["checkpoints"] if it["step"] == expected.step)
        run.propose("publish", "latest", "--step", expected.step, "--epoch", epoch)
        answer = run.score_prompt("latest")
        assert (answer.step, answer.checkpoint_epoch) == (expected.step, epoch)
        checkpoint_labels.add(answer.system_fingerprint.removeprefix(f"step-{answer.step}-epoch-{answer.epoch}"))
    assert all(label.startswith("-checkpoint-") for label in checkpoint_labels), checkpoint_labels
    assert "latest" in [model["name"] for model in run.fetch_status()["published_models"]]
    run.propose("unpublish", "latest")
    with pytest.raises(openai.NotFoundError):
        run.score_prompt("latest")


def test_a_lower_cache_limit_shortens_a_published_context(run: PublishingRun) -> None:
    run.propose("publish", "long", "--step", run.expected_answers["first"].step, "--context-length", 8192)
    run.propose("configure", "serving.cache_bytes=1048576")

    def get_context_length() -> int:
        return int(run.client.models.retrieve("long").model_dump()["context_length"])

    run.cluster.wait_until("the shorter context", lambda: get_context_length() < 8192)
    token_count = get_context_length()
    answer = run.client.completions.create(model="long", prompt="a" * (token_count - 2), max_tokens=2)
    assert answer.usage is not None and answer.usage.total_tokens == token_count


def test_a_stored_answer_outlasts_its_template_and_its_name(run: PublishingRun) -> None:
    run.propose("publish", "retried", "--step", run.expected_answers["first"].step)

    def send_chat(model: str, key: str) -> Any:
        answer = run.client.chat.completions.create(
            model=model,
            messages=[{"role": "user", "content": "a"}],
            max_tokens=4,
            extra_headers={"Idempotency-Key": key},
        )
        return answer.model, answer.choices, answer.usage

    models = ["shapeshift", "retried"]
    expected_answers = [send_chat(model, model) for model in models]
    template = "{% for message in messages %}<the turn of the {{ message.role }}> {{ message.content }}{% endfor %}"
    run.propose("configure", f"serving.chat_template={template}")
    run.propose("unpublish", "retried")
    keys, previous_count = map(str, itertools.count()), expected_answers[0][2].prompt_tokens
    run.cluster.wait_until(
        "the new template", lambda: send_chat("shapeshift", next(keys))[2].prompt_tokens != previous_count
    )
    assert [send_chat(model, model) for model in models] == expected_answers
