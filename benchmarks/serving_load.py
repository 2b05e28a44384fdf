"""Measures latency and refusals of a running `shapeshift local --http --keep-running` cluster."""

import argparse
import asyncio
import json
import os
import random
import resource
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from completion_client import Answer, create_session, request_answer

BINARY = os.environ.get("SHAPESHIFT_BINARY", "shapeshift")
# Tokens that arrive this soon after the first come from the same traversal.
BURST_SECONDS = 0.2


def format_percentiles(values: list[float]) -> str:
    ordered = sorted(values) or [float("nan")]
    return " ".join(f"p{percent} {ordered[-(-len(ordered) * percent // 100) - 1]:.3f}" for percent in (50, 99))


def compute_token_seconds(answer: Answer) -> float | None:
    """Returns the time per token after the first traversal, whose tokens count toward the time to first token."""
    later_times = [arrival for arrival in answer.token_times if arrival - answer.token_times[0] > BURST_SECONDS]
    return (later_times[-1] - answer.token_times[0]) / len(later_times) if later_times else None


def print_summary(name: str, answers: list[Answer]) -> None:
    complete = [answer for answer in answers if answer.finish_reason]
    first_seconds = [answer.token_times[0] - answer.start_time for answer in complete]
    token_seconds = [seconds for seconds in map(compute_token_seconds, complete) if seconds is not None]
    refused_count = sum(answer.status in (429, 503) for answer in answers)
    print(
        f"{name}: {len(complete)} of {len(answers)} complete, {refused_count} refused; "
        f"first token {format_percentiles(first_seconds)} s; per token {format_percentiles(token_seconds)} s; "
        f"load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    causes = Counter(answer.error.get("detail", answer.error["message"]) for answer in answers if answer.error)
    for message, count in causes.most_common(3):
        print(f"  {count} x {message}")


async def decode_plainly(data_directory: Path, request: dict[str, Any]) -> Answer:
    """Uses `shapeshift generate`, because the HTTP API has no parameter that turns speculation off."""
    answer = Answer(request, time.monotonic(), status=200)
    command = [BINARY, "generate", "--data-dir", str(data_directory), "--json", "--draft-tokens=0"]
    command += [f"--max-tokens={request['max_tokens']}", "--", request["prompt"]]
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    assert process.stdout is not None
    async for line in process.stdout:
        answer.token_times.append(time.monotonic())
        answer.finish_reason = "length" if json.loads(line)["is_final"] else None
    await process.wait()
    return answer


async def run_phases(arguments: argparse.Namespace) -> bool:
    text, generator = arguments.prompts.read_text(errors="ignore"), random.Random(arguments.seed)
    api_key = (arguments.data_dir / "api-key").read_text().strip()

    def create_request(max_tokens: int) -> dict[str, Any]:
        start = generator.randrange(len(text) - arguments.prompt_length)
        prompt, seed = text[start : start + arguments.prompt_length], generator.randrange(1 << 31)
        return {"prompt": prompt, "max_tokens": max_tokens, "temperature": arguments.temperature, "seed": seed}

    async with create_session() as session:

        async def run_client(request_count: int) -> list[Answer]:
            requests = [create_request(arguments.max_tokens) for _ in range(request_count)]
            return [await request_answer(session, arguments.url, api_key, request) for request in requests]

        # Opens the connections of one route and builds the n-gram model.
        await request_answer(session, arguments.url, api_key, create_request(1))
        answers = list(
            await asyncio.gather(
                *(decode_plainly(arguments.data_dir, create_request(12)) for _ in range(arguments.plain))
            )
        )
        if answers:
            print_summary(f"plain decoding, {arguments.plain} clients", answers)
        for client_count, request_count in arguments.phases:
            results = await asyncio.gather(*(run_client(request_count) for _ in range(client_count)))
            phase_answers = [answer for client_answers in results for answer in client_answers]
            print_summary(f"{client_count} clients x {request_count} requests", phase_answers)
            answers += phase_answers
    return all(answer.finish_reason for answer in answers)


def parse_phase(text: str) -> tuple[int, int]:
    client_count, request_count = map(int, text.split("x"))
    return client_count, request_count


def main() -> None:
    """Exits with status 1 unless every answer is complete."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--url", required=True, help="such as http://127.0.0.1:8000")
    parser.add_argument("--prompts", type=Path, required=True, help="text that is not in the training corpus")
    parser.add_argument("--prompt-length", type=int, default=48, help="in characters")
    parser.add_argument("--max-tokens", type=int, default=64)
    parser.add_argument("--temperature", type=float, default=0.7)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--plain", type=int, default=4, help="concurrent answers without speculation")
    parser.add_argument(
        "--phases", type=parse_phase, nargs="*", default=[(10, 5), (1000, 1)], metavar="CLIENTSxREQUESTS"
    )
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    sys.exit(0 if asyncio.run(run_phases(parser.parse_args())) else 1)


if __name__ == "__main__":
    main()
