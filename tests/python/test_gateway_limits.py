"""Retries at one gateway, and clients that take much of its node's memory or descriptors."""

import http.client
import json
import os
import resource
import signal
import socket
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import openai
import pytest
from gateways import Account, create_account
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from running_cluster import run_command

MESSAGES: Any = [{"role": "user", "content": "Hello"}]
HEADERS = {"Idempotency-Key": "key"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("limits"), 100_000, serving_config="max_request_count = 256") as running:
        yield running


def create_client(account: Account) -> openai.OpenAI:
    url = f"{account.cluster.url}/v1"
    return openai.OpenAI(base_url=url, api_key=account.api_key, max_retries=0, timeout=TIMEOUT_SECONDS)


def connect_socket(cluster: LocalCluster, source_host: str = "127.0.0.1") -> socket.socket:
    """A small window and the segment size of a real link keep the sockets from holding a whole response."""
    host, port = cluster.url.removeprefix("http://").split(":")
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.settimeout(TIMEOUT_SECONDS)
    connection.bind((source_host, 0))
    connection.connect((host, int(port)))
    return connection


def open_stalled_chat(account: Account, **parameters: Any) -> socket.socket:
    """Returns a connection with the unread stream of a chat that has `HEADERS`, once its status has arrived."""
    body = json.dumps({"messages": MESSAGES, "stream": True, **parameters})
    headers = {"Host": "gateway", "Authorization": f"Bearer {account.api_key}", "Content-Length": len(body), **HEADERS}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    connection = connect_socket(account.cluster)
    connection.sendall(f"POST /v1/chat/completions HTTP/1.1\r\n{head}\r\n{body}".encode())
    connection.recv(1, socket.MSG_PEEK)
    return connection


def complete_chat(account: Account, **parameters: Any) -> Any:
    completions = create_client(account).chat.completions
    return completions.create(model="shapeshift", messages=MESSAGES, extra_headers=HEADERS, **parameters)


def read_gateway_node(cluster: LocalCluster) -> Any:
    return next(entry for entry in cluster.read_nodes() if entry["data_dir"].endswith("node-000"))


def read_peak_memory_bytes(cluster: LocalCluster) -> int:
    status = Path(f"/proc/{read_gateway_node(cluster)['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


def test_plain_response_is_not_held_in_memory(cluster: LocalCluster) -> None:
    account = Account(cluster, "local", cluster.read_api_key())
    parameters = {"messages": MESSAGES, "n": 128, "max_tokens": 32, "logprobs": True, "top_logprobs": 20}

    def read_response_length(is_streaming: bool) -> int:
        body = json.dumps({**parameters, "stream": is_streaming}).encode()
        headers = {"Authorization": f"Bearer {account.api_key}", **HEADERS}
        request = urllib.request.Request(f"{cluster.url}/v1/chat/completions", body, headers)
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return len(response.read())

    # The stream stores the answer, so that the memory of its computation is not measured.
    read_response_length(is_streaming=True)
    account.wait_for_settlement()
    initial_bytes = read_peak_memory_bytes(cluster)
    response_length = read_response_length(is_streaming=False)
    assert read_peak_memory_bytes(cluster) - initial_bytes < 4 * response_length


def test_retries_that_overlap_a_stalled_stream_share_its_answer_and_charge(cluster: LocalCluster) -> None:
    account = create_account(cluster, "stalled", 1_000_000)
    parameters: dict[str, Any] = {"n": 16, "max_tokens": 64, "logprobs": True}
    directory = read_gateway_node(cluster)["data_dir"]

    def is_fully_generated() -> bool:
        serving = json.loads(run_command("status", "--json", "--data-dir", directory).stdout)["serving"]
        return not serving["pinned_versions"]

    with open_stalled_chat(account, **parameters) as connection:
        cluster.wait_until("the end of the generation", is_fully_generated)
        step = json.loads(connection.recv(4096, socket.MSG_PEEK).split(b"data: ")[1].split(b"\n")[0])["step"]
        cluster.wait_until("a later step", lambda: cluster.fetch_overview()["saved_step"] > step)
        with ThreadPoolExecutor(10) as pool:
            retries = list(pool.map(lambda _: complete_chat(account, **parameters), range(10)))
    assert {choice.step for retry in retries for choice in retry.choices} == {step}
    assert account.wait_for_settlement() == retries[0].usage.total_tokens


def test_replays_count_toward_the_request_limit(cluster: LocalCluster) -> None:
    account = create_account(cluster, "replays", 1_000_000)
    parameters: dict[str, Any] = {"n": 128, "max_tokens": 32, "logprobs": True}
    token_count = complete_chat(account, **parameters).usage.total_tokens
    assert account.wait_for_settlement() == token_count
    with open_stalled_chat(account, **parameters) as connection:
        assert connection.recv(12) == b"HTTP/1.1 200"
        with pytest.raises(openai.RateLimitError):
            complete_chat(account, **parameters)


@pytest.mark.parametrize(
    "arguments", [[{"a": 1, "b": 2}, {"b": 2, "a": 1}], [{"a": 10**22}, {"a": 10**22 + 1}]], ids=["order", "digits"]
)
def test_chats_with_different_tool_calls_conflict(cluster: LocalCluster, arguments: list[Any]) -> None:
    account = create_account(cluster, f"tools-{len(arguments[0])}", 1_000_000)
    completions = create_client(account).chat.completions

    def complete_tool_chat(index: int) -> Any:
        call = {"function": {"arguments": arguments[index], "name": "f"}}
        messages: Any = [{"role": "assistant", "tool_calls": [call]}]
        return completions.create(model="shapeshift", messages=messages, max_tokens=2, n=2, extra_headers=HEADERS)

    first = complete_tool_chat(0)
    with pytest.raises(openai.ConflictError):
        complete_tool_chat(1)
    assert complete_tool_chat(0).choices == first.choices
    assert account.wait_for_settlement() == first.usage.total_tokens


def test_stored_chat_is_replayed_after_the_context_changes(cluster: LocalCluster) -> None:
    account = create_account(cluster, "context", 1_000_000)
    first = complete_chat(account, n=4)
    assert "length" in [choice.finish_reason for choice in first.choices]
    context_length = cluster.fetch_overview()["context_length"]
    for length in (2 * context_length, context_length // 2):
        run_command("propose", "configure", f"model.sequence_length={length}", "--data-dir", cluster.directory)
        cluster.wait_until("the new context", lambda: cluster.fetch_overview()["context_length"] == length)  # noqa: B023
        assert complete_chat(account, n=4).choices == first.choices
    assert account.wait_for_settlement() == first.usage.total_tokens


def test_stored_answer_is_replayed_although_it_exceeds_the_context(cluster: LocalCluster) -> None:
    account = create_account(cluster, "shortened", 1_000_000)
    context_length = cluster.fetch_overview()["context_length"]
    first = complete_chat(account, n=2, max_tokens=context_length // 2)
    run_command("propose", "configure", f"model.sequence_length={context_length // 2}", "--data-dir", cluster.directory)
    cluster.wait_until("the new context", lambda: cluster.fetch_overview()["context_length"] < context_length)
    assert complete_chat(account, n=2, max_tokens=context_length // 2).choices == first.choices
    with pytest.raises(openai.BadRequestError, match="maximum context length"):
        complete_chat(account, n=3, max_tokens=context_length // 2)
    assert account.wait_for_settlement() == first.usage.total_tokens


def test_charge_during_a_ledger_outage_survives_a_crash(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 1) as cluster:
        account, gateway = create_account(cluster, "outage", 1_000_000), read_gateway_node(cluster)
        voters = [node for node in cluster.read_nodes() if node["stage_index"] == 0 and node["pid"] != gateway["pid"]]
        charge_log = Path(gateway["data_dir"]) / "state" / "charges.log"
        parameters: dict[str, Any] = {"n": 128, "max_tokens": 40, "logprobs": True, "stream": False}
        with open_stalled_chat(account, **parameters) as connection:
            assert account.fetch_usage()["charged_amount"] == 0
            for voter in voters:
                os.kill(voter["pid"], signal.SIGSTOP)
            try:
                response = http.client.HTTPResponse(connection)
                response.begin()
                token_count = json.load(response)["usage"]["total_tokens"]
                cluster.wait_until("the stored charges", charge_log.exists)
                os.kill(gateway["pid"], signal.SIGKILL)
            finally:
                for voter in voters:
                    os.kill(voter["pid"], signal.SIGKILL)
        # The paused voters have received the proposal, so they restart too.
        cluster.restart_nodes([gateway, *voters])
        cluster.wait_until("the charge", lambda: account.fetch_usage()["charged_amount"] > 0)
        # The first record can precede the settlement of the last choices.
        assert account.wait_for_settlement() <= token_count


def test_balance_is_withheld_without_a_quorum_of_the_validators(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 1) as cluster:
        client, gateway = create_client(create_account(cluster, "isolated", 1000)), read_gateway_node(cluster)
        others = [node for node in cluster.read_nodes() if node["pid"] != gateway["pid"]]
        # A majority of stage 0 is no quorum of the validators.
        others.remove(next(node for node in others if node["stage_index"] == 0))

        def is_refused_as_outdated() -> bool:
            with pytest.raises(openai.InternalServerError) as refusal:
                client.get("/balance", cast_to=object)
            return "could not be synchronized" in refusal.value.response.json()["error"]["detail"]

        def has_balance() -> bool:
            with suppress(openai.InternalServerError):
                account: Any = client.get("/balance", cast_to=object)
                return bool(account["balance"] == 1000)
            return False

        assert has_balance()
        for node in others:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            cluster.wait_until("the refusal of a balance that may be outdated", is_refused_as_outdated)
        finally:
            for node in others:
                os.kill(node["pid"], signal.SIGCONT)
        cluster.wait_until("the current balance", has_balance)


def test_idle_connections_leave_descriptors_to_the_node(tmp_path: Path) -> None:
    descriptor_limit = 256
    with run_cluster(tmp_path, 1) as cluster, ExitStack() as stack:
        pid = read_gateway_node(cluster)["pid"]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        connections = [stack.enter_context(connect_socket(cluster, f"127.0.0.{1 + index % 2}")) for index in range(300)]
        connections[-1].settimeout(20)
        assert connections[-1].recv(1) == b""
        assert sum(1 for _ in Path(f"/proc/{pid}/fd").iterdir()) < descriptor_limit - 32
