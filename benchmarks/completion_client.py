"""Clients of /v1/completions that record everything they receive."""

import http.client
import json
import select
import socket
import time
from contextlib import closing
from dataclasses import dataclass, field
from typing import Any

import aiohttp

# How long after a client's FIN a response counts as written before the server could see that FIN.
DISCONNECT_RACE_SECONDS = 0.25


@dataclass
class Answer:
    """One attempt at a request. `status` is 0 if no response arrived."""

    request: dict[str, Any]
    start_time: float
    url: str = ""
    status: int = 0
    tokens: list[int] = field(default_factory=list)
    log_probabilities: list[float] = field(default_factory=list)
    token_times: list[float] = field(default_factory=list)
    versions: set[tuple[int, int]] = field(default_factory=set)
    finish_reason: str | None = None
    usage: dict[str, int] | None = None
    error: dict[str, Any] | None = None
    has_retry_after: bool = False
    has_timed_out: bool = False

    def add_event(self, event: dict[str, Any]) -> None:
        if "error" in event:
            self.error = event["error"]
            return
        self.versions.add((event["step"], event["epoch"]))
        self.usage = event.get("usage")
        for choice in event["choices"]:
            self.tokens += choice["logprobs"]["token_ids"]
            self.log_probabilities += choice["logprobs"]["token_logprobs"]
            self.token_times += [time.monotonic()] * len(choice["logprobs"]["token_ids"])
            self.finish_reason = choice["finish_reason"]


def create_session() -> aiohttp.ClientSession:
    """Returns a session without limits on the number of connections or on an answer's duration."""
    timeout = aiohttp.ClientTimeout(total=None, sock_read=180)
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout)


async def request_answer(
    session: aiohttp.ClientSession, url: str, api_key: str, request: dict[str, Any], idempotency_key: str | None = None
) -> Answer:
    """Streams one completion. A broken connection ends the answer where it is."""
    answer = Answer(request, time.monotonic(), url)
    headers = {"Authorization": f"Bearer {api_key}"} | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
    body = request | {"model": "shapeshift", "stream": True, "logprobs": 0, "stream_options": {"include_usage": True}}
    try:
        async with session.post(f"{url}/v1/completions", json=body, headers=headers) as response:
            answer.status, answer.has_retry_after = response.status, "Retry-After" in response.headers
            if response.status != 200:
                answer.add_event(await response.json())
                return answer
            async for line in response.content:
                if line.startswith(b"data: {"):
                    answer.add_event(json.loads(line.removeprefix(b"data: ")))
    except aiohttp.ClientError as error:
        answer.error = {"code": "connection", "message": repr(error)}
    return answer


def request_whole_answer(url: str, api_key: str, request: dict[str, Any], timeout_seconds: float) -> Answer:
    """Requests one completion without `stream`, and disconnects after `timeout_seconds`."""
    answer = Answer(request, time.monotonic(), url)
    headers = {"Authorization": f"Bearer {api_key}"}
    try:
        with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=180)) as connection:
            connection.request("POST", "/v1/completions", json.dumps(request | {"logprobs": 0}), headers)
            if not select.select([connection.sock], [], [], timeout_seconds)[0]:
                answer.has_timed_out = True
                connection.sock.shutdown(socket.SHUT_WR)
                connection.sock.settimeout(DISCONNECT_RACE_SECONDS)
            response = connection.getresponse()
            answer.add_event(json.load(response))
            answer.status, answer.has_retry_after = response.status, "Retry-After" in response.headers
    except (OSError, http.client.HTTPException) as error:
        answer.error = {"code": "connection", "message": repr(error)}
    return answer
