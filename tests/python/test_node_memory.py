"""Neither a full gateway nor exports take a node above its memory budget."""

import asyncio
import itertools
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import aiohttp
import openai
import pytest
from completion_client import Answer, create_session, request_answer
from join import read_peak_memory_bytes
from local_cluster import LocalCluster, run_cluster
from running_cluster import read_lines, run_command
from test_schemas import COSTLY_SCHEMAS, complete_chat, create_client, list_children

CLIENT_COUNT = 1500
EXPORT_COUNT = 4


async def request_answers(cluster: LocalCluster, count: int) -> list[Answer]:
    request, api_key = {"prompt": "tea is", "max_tokens": 32}, cluster.read_api_key()
    async with create_session() as session:
        return await asyncio.gather(*(request_answer(session, cluster.url, api_key, request) for _ in range(count)))


async def request_answers_from_two_addresses(cluster: LocalCluster, api_keys: list[str]) -> list[Answer]:
    """Neither one account nor one address may use all of a gateway's connections."""
    request = {"prompt": "tea is", "max_tokens": 32}
    connector = aiohttp.TCPConnector(limit=0, local_addr=("127.0.0.2", 0))
    async with create_session() as first, aiohttp.ClientSession(connector=connector, timeout=first.timeout) as second:
        clients = itertools.islice(itertools.cycle(itertools.product(api_keys, [first, second])), CLIENT_COUNT)
        return await asyncio.gather(*(request_answer(session, cluster.url, key, request) for key, session in clients))


def create_account(cluster: LocalCluster, name: str) -> str:
    path = cluster.directory / f"{name}.key"
    options = ["--create", "--api-key-file", path, "--deposit", 1_000_000_000, "--data-dir", cluster.directory]
    run_command("propose", "account", name, *options)
    return path.read_text().strip()


def limit_gateway_memory(cluster: LocalCluster, extra_bytes: int) -> int:
    """Restarts the gateway with `extra_bytes` beyond the requirement of its stage, and returns that budget."""
    node = next(node for node in cluster.read_nodes() if node["data_dir"].endswith("node-000"))
    records = read_lines(Path(node["data_dir"]) / "log.jsonl")
    budget_bytes: int = max(record["fields"].get("required_bytes", 0) for record in records) + extra_bytes
    os.kill(node["pid"], signal.SIGKILL)
    cluster.restart_nodes([node | {"command": [*node["command"], f"--max-memory={budget_bytes}B"]}])
    cluster.wait_until("an answer", lambda: asyncio.run(request_answers(cluster, 1))[0].finish_reason)
    return budget_bytes


def measure_tree_bytes(process_id: int) -> int:
    """Returns the resident memory of a process and its children."""
    page_count = 0
    for member_id in [process_id, *list_children(process_id)]:
        with suppress(OSError):
            page_count += int(Path(f"/proc/{member_id}/statm").read_text().split()[1])
    return page_count * resource.getpagesize()


def test_grammar_workers_and_long_choices_stay_within_max_memory(tmp_path: Path) -> None:
    with run_cluster(tmp_path, 1) as cluster, ThreadPoolExecutor(4) as pool:
        budget_bytes, peak_bytes = limit_gateway_memory(cluster, 100_000_000), 0
        client = create_client(cluster)
        futures = [pool.submit(complete_chat, client, COSTLY_SCHEMAS["exponential"]) for _ in range(4)]
        while wait(futures, timeout=0.005).not_done:
            peak_bytes = max(peak_bytes, measure_tree_bytes(cluster.restarted_processes[0].pid))
        assert all("MiB of memory" in str(future.exception()) for future in futures)
        assert peak_bytes <= budget_bytes
        assert complete_chat(client, {"enum": ["yes", "no"]})[0].finish_reason == "stop"
        with pytest.raises(openai.BadRequestError, match="kB of memory"):
            client.completions.create(model="shapeshift", prompt="a", n=128, max_tokens=120, logprobs=20)


def test_full_gateway_stays_within_max_memory(tmp_path: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_cluster(tmp_path, 1) as cluster:
        api_keys = [create_account(cluster, name) for name in ["alice", "bob", "carol"]]
        budget_bytes = limit_gateway_memory(cluster, 40_000_000)
        answers = asyncio.run(request_answers_from_two_addresses(cluster, api_keys))
        assert sum(answer.finish_reason is not None for answer in answers) >= 64
        assert any(answer.status == 503 and answer.has_retry_after for answer in answers)
        assert read_peak_memory_bytes(cluster.restarted_processes[0].pid) <= budget_bytes


def test_exports_copy_no_stage_in_the_node(tmp_path: Path) -> None:
    config_file = tmp_path / "config.toml"
    config_file.write_text("model = { stage_count = 2, width = 512, ffn_width = 4096, sequence_length = 64 }")
    options: list[object] = ["--config", config_file, "--steps", 1, "--batch-tokens", 192, "--keep-running"]
    with ExitStack() as stack:
        cluster = LocalCluster(tmp_path / "run", [*options, "--rotation-interval", "1h", "--device", "cpu"], stack)
        cluster.wait_until("the API key", cluster.read_api_key)
        cluster.wait_until("the last step", lambda: cluster.fetch_overview()["saved_step"] == 1)
        cluster.wait_until("an answer", lambda: asyncio.run(request_answers(cluster, 1))[0].finish_reason)
        node = next(node for node in cluster.read_nodes() if node["stage_index"] == 1)
        # This resets the peak to the present resident size.
        Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
        initial_bytes = read_peak_memory_bytes(node["pid"])
        paths = [tmp_path / f"{index}.safetensors" for index in range(EXPORT_COUNT)]
        command = ["export-stage", "--data-dir", node["data_dir"], "--output"]
        with ThreadPoolExecutor(EXPORT_COUNT) as pool:
            list(pool.map(lambda path: run_command(*command, path), paths))
        assert len({path.read_bytes() for path in paths}) == 1
        assert read_peak_memory_bytes(node["pid"]) - initial_bytes < paths[0].stat().st_size
