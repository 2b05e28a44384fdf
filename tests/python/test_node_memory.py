"""Neither a full gateway nor exports take a node above its memory budget."""

import asyncio
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from completion_client import Answer, create_session, request_answer
from join import read_peak_memory_bytes
from local_cluster import LocalCluster, run_cluster
from running_cluster import read_lines, run_command

CLIENT_COUNT = 1500
EXPORT_COUNT = 4


async def request_answers(cluster: LocalCluster, count: int) -> list[Answer]:
    request, api_key = {"prompt": "tea is", "max_tokens": 32}, cluster.read_api_key()
    async with create_session() as session:
        return await asyncio.gather(*(request_answer(session, cluster.url, api_key, request) for _ in range(count)))


def test_full_gateway_stays_within_max_memory(tmp_path: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_cluster(tmp_path, 1) as cluster:
        node = next(node for node in cluster.read_nodes() if node["data_dir"].endswith("node-000"))
        records = read_lines(Path(node["data_dir"]) / "log.jsonl")
        budget_bytes = max(record["fields"].get("required_bytes", 0) for record in records) + 40_000_000
        os.kill(node["pid"], signal.SIGKILL)
        cluster.restart_nodes([node | {"command": [*node["command"], f"--max-memory={budget_bytes}B"]}])
        cluster.wait_until("an answer", lambda: asyncio.run(request_answers(cluster, 1))[0].finish_reason)
        answers = asyncio.run(request_answers(cluster, CLIENT_COUNT))
        assert sum(answer.finish_reason is not None for answer in answers) >= 48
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
