"""A SeaweedFS server in a network namespace. scripts/object-store-environment.sh installs it."""

import json
import subprocess
import time

from machines import TIMEOUT_SECONDS, Machine

READER_KEY_ID = "reader"
READER_SECRET = "reader/secret+1"


def start_object_store(machine: Machine, address: str) -> None:
    """Serve S3 at `address`:8333 with the private bucket `corpora`, which rclone on `machine` reaches as `store:`."""
    accounts = [("writer", "writer-secret", "Admin"), (READER_KEY_ID, READER_SECRET, "Read")]
    identities = [
        {"name": key_id, "credentials": [{"accessKey": key_id, "secretKey": secret}], "actions": [action]}
        for key_id, secret, action in accounts
    ]
    (machine.home_directory / "store").mkdir()
    (machine.home_directory / "store/identities.json").write_text(json.dumps({"identities": identities}))
    (machine.home_directory / ".rclone.conf").write_text(
        f"[store]\ntype = s3\nprovider = SeaweedFS\nendpoint = http://{address}:8333\n"
        "access_key_id = writer\nsecret_access_key = writer-secret\n"
    )
    # The server has sockets with fixed names in /tmp, so it gets its own. That may hide the path of its executable.
    server = machine.start_process(
        f"unshare --mount sh -c 'mount --bind store /tmp && exec /dev/fd/3 -logtostderr server -dir /tmp -ip {address} "
        "-master.raftHashicorp -master.volumeSizeLimitMB 256 -volume.max 16 -volume.minFreeSpace 0 "
        """-s3 -s3.config /tmp/identities.json' 3< "$(command -v weed)" &> store.log"""
    )
    command = machine.wrap_command("rclone --quiet --retries 1 --low-level-retries 1 touch store:corpora/ready")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (result := subprocess.run(command, capture_output=True, check=False)).returncode != 0:
        assert server.poll() is None and time.monotonic() < deadline, f"the object store did not start: {result}"
        time.sleep(0.2)
