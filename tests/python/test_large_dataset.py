"""New replicas of stage 0 train on a manifest of 5 TB, over links of 100 Mbit/s. `pytest -s` prints how soon."""

import json
import random
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from machines import Machine
from namespaces import PUBLIC_ADDRESS, create_internet, create_public_host
from object_store import READER_KEY_ID, READER_SECRET, start_object_store

DATASET_BYTES = 5 * 10**12
SHARD_BYTES = 8 << 20
STORE_OPTIONS = "--dataset-url 's3://corpora/web 1' --s3-config s3.toml"
RUN_CONFIG = """
model = { stage_count = 2, width = 32, ffn_width = 64 }
training = { steps = 100000, batch_tokens = 2048, routing = "random" }
"""


def write_s3_config(machine: Machine, secret: str) -> None:
    (machine.home_directory / "s3.toml").write_text(
        f'endpoint = "http://{PUBLIC_ADDRESS}:8333"\nregion = "us-east-1"\n'
        f'access_key_id = "{READER_KEY_ID}"\nsecret_access_key = "{secret}"\n'
    )


def upload_dataset(machine: Machine) -> None:
    """The manifest repeats three shards."""
    (machine.home_directory / "web.txt").write_text(random.randbytes(13 << 20).hex())
    machine.run_command("shapeshift prepare --corpus web.txt --output web")
    path = machine.home_directory / "web/manifest.json"
    manifest = json.loads(path.read_text())
    manifest["training"] = manifest["training"][:3] * (DATASET_BYTES // (3 * SHARD_BYTES) + 1)
    assert sum(shard["token_count"] for shard in manifest["training"]) >= DATASET_BYTES
    path.write_text(json.dumps(manifest, indent=2))
    machine.run_command("rclone copy web 'store:corpora/web 1'")


def start_run(machine: Machine) -> None:
    (machine.home_directory / "run.toml").write_text(RUN_CONFIG)
    keys = [machine.run_command(f"shapeshift keygen --output {index}.key") for index in range(5)]
    options = " ".join(
        f"--founder {key} --voter {key}@{PUBLIC_ADDRESS}:700{index}" for index, key in enumerate(keys[:3])
    )
    machine.run_command(f"shapeshift init --config run.toml --dataset web --replicas 2 --output genesis.json {options}")
    for index, key in enumerate(keys):
        options = f"--genesis genesis.json {STORE_OPTIONS}"
        if index >= 3:
            options = f"--invite $(shapeshift invite --genesis genesis.json --key 0.key --key 1.key --vetted {key})"
        machine.start_command(
            f"shapeshift node --data-dir node-{index} --key {index}.key --listen {PUBLIC_ADDRESS}:700{index} {options}"
            f" &> node-{index}.log"
        )


def has_microbatches(status: Any) -> bool:
    members = [member for stage in status["stages"][:1] for member in stage["members"]]
    return any(member["identity"] == status["identity"] and member["microbatch_count"] > 0 for member in members)


def test_new_replicas_train_without_copying_the_dataset(tmp_path: Path) -> None:
    with ExitStack() as exit_stack:
        internet = create_internet(exit_stack)
        server = Machine(internet, tmp_path / "server", "node-0")
        start_object_store(server, PUBLIC_ADDRESS)
        upload_dataset(server)
        write_s3_config(server, "wrong-secret")
        start_run(server)
        status = server.wait_for_status(lambda status: "403 Forbidden" in str(status["wait_reasons"]))
        assert "s3://corpora/" in str(status["wait_reasons"]) and "X-Amz" not in str(status)
        write_s3_config(server, READER_SECRET)
        server.wait_for_status(lambda status: status["saved_step"] > 0)

        for last_octet, source, options in [(101, "the object store", STORE_OPTIONS), (102, "its peers", "")]:
            newcomer = Machine(create_public_host(internet, last_octet), tmp_path / f"newcomer-{last_octet}", "node")
            for namespace, device in [(newcomer.namespace, "wan"), (internet, f"port{last_octet}")]:
                namespace.run_script(f"tc qdisc add dev {device} root tbf rate 100mbit burst 64kb latency 50ms")
            write_s3_config(newcomer, READER_SECRET)
            invitation = server.run_command("shapeshift invite --operator-key 0.key --data-dir node-0")
            start_time = time.monotonic()
            newcomer.start_command(f"shapeshift node --data-dir node --invite {invitation} {options} &> node.log")
            step = newcomer.wait_for_status(has_microbatches)["saved_step"]
            status = newcomer.wait_for_status(
                lambda status, step=step: status["saved_step"] > step and has_microbatches(status)
            )
            seconds, megabytes = time.monotonic() - start_time, status["peak_memory_bytes"] / 1e6
            print(f"From {source}, the newcomer's first step was saved after {seconds:.1f} s, in {megabytes:.0f} MB")
            # Without a URL, a node copies the three distinct shards in the background, because they fit on its disk.
            assert not options or not list(newcomer.home_directory.glob("node/dataset/*.tokens"))
            assert newcomer.interrupt_command() == 0
