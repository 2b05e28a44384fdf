"""Compares charges with what the `openai` client received from three gateways of a training cluster."""

import json
import signal
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

import openai
import pytest
from gateways import Account, create_account, start_gateways
from local_cluster import LocalCluster, run_cluster
from promise_faults import Node
from running_cluster import run_command

PROMPT = "One day"

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Each token takes one traversal, which is at least 0.3 s."""
    directory = tmp_path_factory.mktemp("charges")
    with run_cluster(directory, 10_000, "--link", "100mbit,200ms", serving_config="max_draft_tokens = 0") as running:
        yield running


@pytest.fixture(scope="module")
def gateways(cluster: LocalCluster) -> list[Node]:
    return start_gateways(cluster)


def compute_cost(max_tokens: int) -> int:
    return len(PROMPT) + 4 * max_tokens


def complete_prompt(client: openai.OpenAI, max_tokens: int, idempotency_key: str = "", **parameters: Any) -> Any:
    headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
    return client.completions.create(
        model="shapeshift", prompt=PROMPT, max_tokens=max_tokens, logprobs=0, extra_headers=headers, **parameters
    )


def wait_for_later_step(cluster: LocalCluster, step: int) -> None:
    cluster.wait_until(f"two steps after {step}", lambda: cluster.fetch_overview()["saved_step"] > step + 1)


def find_follower(cluster: LocalCluster, gateways: list[Node]) -> Node:
    """Returns a gateway that learns of commits after the coordinator. The first gateway serves `cluster.url`."""
    coordinator = cluster.run_json_command("status", "--json")["coordinator"]
    return next(gateway for gateway in gateways[1:] if gateway.identity != coordinator)


def start_charged_answer(
    pool: ThreadPoolExecutor, account: Account, follower: Node, gateways: list[Node], is_streaming: bool
) -> Future[str]:
    """Returns the pending `finish_reason` of a request to `follower` as soon as the coordinator shows its charge."""
    client = account.create_client(follower).with_options(max_retries=10)
    complete_prompt(client, 1)
    account.wait_for_settlement()
    identity = account.cluster.run_json_command("status", "--json")["coordinator"]
    directory = next(gateway.directory for gateway in gateways if gateway.identity == identity)

    def fetch_coordinator_revenue() -> int:
        return int(json.loads(run_command("usage", "--json", "--data-dir", directory).stdout)["revenue"])

    previous_revenue = fetch_coordinator_revenue()

    def read_finish_reason() -> str:
        response = complete_prompt(client.with_options(max_retries=0), 2, stream=is_streaming)
        return str((list(response)[-1] if is_streaming else response).choices[0].finish_reason)

    answer = pool.submit(read_finish_reason)
    while not answer.done() and fetch_coordinator_revenue() == previous_revenue:
        pass
    return answer


def test_timed_out_attempts_are_free(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "timeout", 10_000)
    with pytest.raises(openai.APITimeoutError):
        complete_prompt(account.create_client(gateways[0]).with_options(timeout=3, max_retries=2), 100)
    assert account.wait_for_settlement() == 0


def test_usage_includes_the_answer_that_just_ended(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "immediate", 1000)
    complete_prompt(account.create_client(find_follower(cluster, gateways)), 1)
    assert account.fetch_usage()["charged_amount"] == compute_cost(1)


def test_reused_idempotency_key_gives_no_other_free_answer(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "spent", compute_cost(4))
    clients = [account.create_client(gateway) for gateway in gateways]
    first = complete_prompt(clients[0], 4, "key")
    wait_for_later_step(cluster, cluster.fetch_overview()["saved_step"])
    replayed = complete_prompt(clients[0], 4, "key")
    assert (replayed.step, replayed.choices) == (first.step, first.choices)
    with pytest.raises(openai.RateLimitError) as error:
        complete_prompt(clients[1], 4, "key")
    assert error.value.code == "insufficient_quota"
    assert account.wait_for_settlement() == first.usage.total_tokens


def test_retry_at_another_gateway_and_step_is_free(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "late", 1000)
    first = complete_prompt(account.create_client(gateways[0]), 2, "key", n=2)
    account.wait_for_settlement()
    wait_for_later_step(cluster, cluster.fetch_overview()["saved_step"])
    assert complete_prompt(account.create_client(gateways[1]), 2, "key", n=2).step > first.step
    assert account.wait_for_settlement() == first.usage.total_tokens


def test_overlapping_retry_shares_the_answer_and_its_charge(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "overlap", compute_cost(12))
    stream = complete_prompt(account.create_client(gateways[0]), 12, "key", stream=True)
    retry = complete_prompt(account.create_client(gateways[1]), 12, "key")
    chunks = list(stream)
    assert (chunks[0].step, "".join(chunk.choices[0].text for chunk in chunks)) == (retry.step, retry.choices[0].text)
    assert account.wait_for_settlement() == retry.usage.total_tokens


def test_request_waits_for_funds_that_a_disconnect_releases(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "disconnect", compute_cost(100))
    with complete_prompt(account.create_client(gateways[0]), 100, stream=True) as stream:
        next(stream)
    second = complete_prompt(account.create_client(gateways[1]), 1)
    assert 1 <= account.wait_for_settlement() - second.usage.total_tokens - len(PROMPT) < 100


def test_concurrent_bodies_under_one_key_conflict(cluster: LocalCluster, gateways: list[Node]) -> None:
    account = create_account(cluster, "conflict", 10_000)
    clients = [account.create_client(gateway) for gateway in gateways * 2]
    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(complete_prompt, client, 4, "key", seed=seed) for seed, client in enumerate(clients)]
    errors = [error for future in futures if (error := future.exception())]
    assert len(errors) == len(clients) - 1
    for error in errors:
        assert isinstance(error, openai.ConflictError)
        assert error.response.headers["x-should-retry"] == "false"
    assert account.wait_for_settlement() == len(PROMPT) + 4


def test_lagging_gateway_accepts_a_new_key_and_deposit(cluster: LocalCluster, gateways: list[Node]) -> None:
    follower = find_follower(cluster, gateways)
    create_account(cluster, "empty", 0)
    wait_for_later_step(cluster, cluster.fetch_overview()["saved_step"] - 1)
    with ThreadPoolExecutor() as pool:
        follower.set_partition(1)
        try:
            clients = [create_account(cluster, name, 1000).create_client(follower) for name in ("empty", "new")]
            futures = [pool.submit(complete_prompt, client.with_options(max_retries=10), 1) for client in clients]
            wait(futures, timeout=1)
        finally:
            follower.set_partition(0)
    assert [future.exception() for future in futures] == [None, None]


@pytest.mark.parametrize("is_streaming", [False, True])
def test_charged_answer_survives_a_partition(cluster: LocalCluster, gateways: list[Node], is_streaming: bool) -> None:
    follower = find_follower(cluster, gateways)
    account = create_account(cluster, f"partition-{is_streaming}", 1000)
    with ThreadPoolExecutor() as pool:
        answer = start_charged_answer(pool, account, follower, gateways, is_streaming)
        follower.set_partition(1)
        try:
            assert answer.result() == "length"
        finally:
            follower.set_partition(0)
    assert account.wait_for_settlement() == 2 * len(PROMPT) + 3


def test_outdated_gateway_refuses_a_revoked_grant(cluster: LocalCluster, gateways: list[Node]) -> None:
    follower, account = find_follower(cluster, gateways), create_account(cluster, "revoked", 1000)
    other = next(node for node in gateways if node != follower)
    create_completion = account.create_client(follower).completions.create
    parameters: Any = {"model": "shapeshift", "prompt": PROMPT, "max_tokens": 1, "logprobs": 3}
    founder_keys = sorted((cluster.directory / "founders").glob("*.key"))
    key_options = [option for path in founder_keys for option in ("--key", path)]
    set_limit = ["propose", "top-logprobs", account.name, "--data-dir", other.directory, *key_options, "--limit"]

    def count_requests() -> int:
        status = json.loads(run_command("status", "--json", "--data-dir", follower.directory).stdout)
        return int(status["serving"]["request_count"])

    run_command(*set_limit, 3)
    assert len(create_completion(**parameters).choices[0].logprobs.top_logprobs[0]) == 3
    charged_count = account.wait_for_settlement()
    with ThreadPoolExecutor() as pool:
        follower.set_partition(1)
        try:
            run_command(*set_limit, 2)
            previous_count = count_requests()
            answer = pool.submit(create_completion, **parameters, n=8)
            cluster.wait_until("the admission of the request", lambda: count_requests() >= previous_count + 4)
        finally:
            follower.set_partition(0)
    with pytest.raises(openai.PermissionDeniedError, match="the account's limit is 2"):
        answer.result()
    assert account.wait_for_settlement() == charged_count


def test_outdated_gateway_replays_nothing_for_a_revoked_key(cluster: LocalCluster, gateways: list[Node]) -> None:
    follower, account = find_follower(cluster, gateways), create_account(cluster, "replayed", 1000)
    other = next(node for node in gateways if node != follower)
    client = account.create_client(follower)
    founder_keys = sorted((cluster.directory / "founders").glob("*.key"))
    key_options = [option for path in founder_keys for option in ("--key", path)]

    def count_requests() -> int:
        status = json.loads(run_command("status", "--json", "--data-dir", follower.directory).stdout)
        return int(status["serving"]["request_count"])

    complete_prompt(client, 1, "key", n=8)
    account.wait_for_settlement()
    cluster.wait_until("the end of the first attempt", lambda: count_requests() < 8)
    with ThreadPoolExecutor() as pool:
        follower.set_partition(1)
        try:
            revoke_keys = ["propose", "account", account.name, "--revoke-keys"]
            run_command(*revoke_keys, "--data-dir", other.directory, *key_options)
            retry = pool.submit(complete_prompt, client, 1, "key", n=8)
            cluster.wait_until("the admission of the retry", lambda: retry.done() or count_requests() >= 8)
        finally:
            follower.set_partition(0)
    with pytest.raises((openai.AuthenticationError, openai.InternalServerError)):
        retry.result()


def test_outdated_gateway_lists_no_models_for_a_revoked_key(cluster: LocalCluster, gateways: list[Node]) -> None:
    follower, account = find_follower(cluster, gateways), create_account(cluster, "listing", 1000)
    other = next(node for node in gateways if node != follower)
    client = account.create_client(follower).with_options(max_retries=0)
    key_options = [option for path in (cluster.directory / "founders").glob("*.key") for option in ("--key", path)]
    complete_prompt(client.with_options(max_retries=10), 1)
    follower.set_partition(1)
    try:
        run_command("propose", "account", account.name, "--revoke-keys", "--data-dir", other.directory, *key_options)
        with pytest.raises(openai.InternalServerError):
            client.models.list()
    finally:
        follower.set_partition(0)
    cluster.wait_until("the gateway's return", lambda: is_key_refused(client))


def is_key_refused(client: openai.OpenAI) -> bool:
    with pytest.raises(openai.APIStatusError) as error:
        client.models.list()
    return error.value.status_code == 401


def test_gateway_crash_charges_only_written_answers(cluster: LocalCluster, gateways: list[Node]) -> None:
    """It leaves a gateway down, so it is the last test of the cluster."""
    follower = find_follower(cluster, gateways)
    charged = create_account(cluster, "charged", 1000)
    retrying = {key: create_account(cluster, f"crash-{key}", compute_cost(24)) for key in ("key", "")}
    streams = [
        complete_prompt(account.create_client(follower), 24, key, stream=True) for key, account in retrying.items()
    ]
    with ThreadPoolExecutor() as pool:
        answer = start_charged_answer(pool, charged, follower, gateways, is_streaming=True)
        follower.send_signal(signal.SIGKILL)
        clients = {key: account.create_client(gateways[0]) for key, account in retrying.items()}
        retries = [
            pool.submit(complete_prompt, client.with_options(max_retries=2), 24, key) for key, client in clients.items()
        ]
    assert [future.exception() for future in [answer, *retries]] == [None] * 3
    for stream, account in zip(streams, retrying.values(), strict=True):
        stream.close()
        assert account.wait_for_settlement() == len(PROMPT) + 24
