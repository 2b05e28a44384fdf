"""Overwrites weights in the memory of the test's own nodes, as faulty hardware would."""

import json
import math
from pathlib import Path
from typing import Any

import openai
import pytest
from local_cluster import run_cluster
from running_cluster import run_command
from weight_corruption import corrupt_weights

STEP_COUNT = 2


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
@pytest.mark.parametrize(
    ("value", "faulty_count", "serving_config"),
    [(math.nan, 2, "verify_answers = false\n"), (5.0, 1, "")],
    ids=["non-finite", "finite"],
)
def test_requests_avoid_faulty_replicas(tmp_path: Path, value: float, faulty_count: int, serving_config: str) -> None:
    with run_cluster(tmp_path, STEP_COUNT, serving_config=serving_config, rotation_interval="1h") as cluster:
        client = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key(), max_retries=0)

        def complete_prompt() -> Any:
            return client.completions.create(model="shapeshift", prompt="One day", seed=1, logprobs=0)

        def is_complete() -> bool:
            status = cluster.run_json_command("status", "--json")
            return status["saved_step"] == STEP_COUNT and all(
                stage["available_replica_count"] == 3 for stage in status["stages"]
            )

        cluster.wait_until("the last step on three replicas of every stage", is_complete)
        expected_choices, expected_probe = complete_prompt().choices, cluster.run_json_command("probe", "--json")
        nodes, faulty_identities = cluster.read_nodes(), set()
        # The first node of stage 0 is the gateway itself.
        for stage_index in (1, 2, 0):
            for node in [node for node in nodes if node["stage_index"] == stage_index][:faulty_count]:
                corrupt_weights(node, tmp_path / f"{node['pid']}.safetensors", value)
                faulty_identities.add(node["identity"])
                assert [complete_prompt().choices for _ in range(6)] == [expected_choices] * 6
        assert cluster.run_json_command("probe", "--json") == expected_probe
        gateway_status = json.loads(run_command("status", "--json", "--data-dir", nodes[0]["data_dir"]).stdout)
        assert gateway_status["serving"]["failover_count"] > 0
        wrong_replicas = set(gateway_status["serving"]["wrong_replicas"])
        assert wrong_replicas <= faulty_identities
        assert (nodes[0]["identity"] in wrong_replicas) == math.isfinite(value)
