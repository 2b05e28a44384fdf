"""Imports by name from a mock of the Hugging Face hub."""

import hashlib
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from imported_models import save_llama_tokenizer, save_model
from running_cluster import run_command, try_command

TEMPLATE_NAME, WEIGHTS_NAME = "chat_template.jinja", "model.safetensors"
IMPORT_ARGUMENTS = ["import", "owner/model", "--stages=2", "--output"]


class Hub(ThreadingHTTPServer):
    def __init__(self, files: dict[str, bytes]) -> None:
        super().__init__(("127.0.0.1", 0), HubHandler)
        self.commits = {"a" * 40: files}
        # The faults of the next requests, by method and file name.
        self.faults: dict[tuple[str, str], list[str]] = {}
        # These commits are published by the next GET.
        self.pending_commits: dict[str, dict[str, bytes]] = {}


class HubHandler(BaseHTTPRequestHandler):
    server: Hub

    def do_GET(self) -> None:
        self.do_HEAD()

    def do_HEAD(self) -> None:
        revision, name = self.path.split("/")[-2:]
        commit_hash = max(self.server.commits) if revision == "main" else revision
        contents = self.server.commits[commit_hash].get(name)
        faults = self.server.faults.get((self.command, name))
        fault = faults.pop() if faults else ""
        if contents is None or fault.isdigit():
            self.send_response(int(fault or 404))
            contents = b"error page"
        else:
            self.send_response(200)
            object_id = hashlib.sha1(b"blob %d\0%b" % (len(contents), contents))
            digest = hashlib.sha256(contents) if name == WEIGHTS_NAME else object_id
            self.send_header("ETag", f'"{digest.hexdigest()}"')
        self.send_header("X-Repo-Commit", commit_hash)
        self.send_header("Content-Length", str(len(contents) - (fault == "short")))
        self.end_headers()
        if self.command == "GET":
            self.server.commits |= self.server.pending_commits
            is_incomplete = fault in ["short", "disconnect", "stall"]
            self.wfile.write(contents[:-1] if is_incomplete else contents.upper() if fault == "corrupt" else contents)
            if fault == "stall":
                self.rfile.read()


@pytest.fixture
def hub(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Hub]:
    monkeypatch.chdir(tmp_path)
    save_model(Path("source"), vocab_size=400)
    save_llama_tokenizer(Path("source"))
    Path("source", TEMPLATE_NAME).write_text("{{ messages[-1].content }} Answer:")
    with Hub({path.name: path.read_bytes() for path in Path("source").iterdir()}) as server:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def assert_intact_import(output_directory: str) -> None:
    run_command(*IMPORT_ARGUMENTS, output_directory)
    assert Path(output_directory, TEMPLATE_NAME).read_bytes() == Path("source", TEMPLATE_NAME).read_bytes()


@pytest.mark.parametrize("fault", ["429", "503", "short", "disconnect", "corrupt"])
def test_failed_download_is_retried(hub: Hub, fault: str) -> None:
    hub.faults["GET", TEMPLATE_NAME] = [fault] * (6 if fault.isdigit() else 1)
    assert_intact_import("stages")


@pytest.mark.parametrize(
    ("method", "fault", "expected"), [("GET", "429", "429"), ("GET", "stall", "timeout"), ("HEAD", "403", "Forbidden")]
)
def test_permanent_fault_is_an_error_and_is_not_cached(
    hub: Hub, monkeypatch: pytest.MonkeyPatch, method: str, fault: str, expected: str
) -> None:
    monkeypatch.setenv("HF_HUB_DOWNLOAD_TIMEOUT", "2")
    hub.faults[method, TEMPLATE_NAME] = [fault] * 100
    result = try_command(*IMPORT_ARGUMENTS, "stages")
    assert result.returncode == 1
    assert all(text in result.stderr.splitlines()[-1] for text in [TEMPLATE_NAME, expected])
    hub.faults.clear()
    assert_intact_import("stages")


def test_corrupt_cache_is_replaced(hub: Hub) -> None:
    assert_intact_import("first")
    for name in [TEMPLATE_NAME, WEIGHTS_NAME]:
        next(Path("cache").glob(f"*/snapshots/*/{name}")).write_text("error page")
    assert_intact_import("second")


def test_cache_is_verified_while_the_hub_is_unavailable(hub: Hub) -> None:
    assert_intact_import("first")
    hub.faults["HEAD", "config.json"] = ["503"] * 100
    hub.commits["a" * 40].clear()
    assert_intact_import("second")
    next(Path("cache").glob(f"*/snapshots/*/{TEMPLATE_NAME}")).write_text("error page")
    assert "10 bytes have the hash" in try_command(*IMPORT_ARGUMENTS, "third").stderr


def test_all_files_are_from_the_commit_at_the_start(hub: Hub) -> None:
    files = hub.commits["a" * 40]
    hub.pending_commits["b" * 40] = files | {WEIGHTS_NAME: files[WEIGHTS_NAME][:-4] + b"\xff" * 4}
    assert_intact_import("first")
    assert "is NaN" in try_command(*IMPORT_ARGUMENTS, "second").stderr


def convert_cache(layout: str) -> Path:
    """Gives the cache another layout of `huggingface_hub`, and returns the file that holds the weights."""
    path = next(Path("cache").glob(f"*/snapshots/*/{WEIGHTS_NAME}"))
    blob_path, contents = path.resolve(), path.read_bytes()
    if layout == "shared":
        xet_hash = hashlib.blake2s(contents).hexdigest()
        shared_path = Path("cache", "blobs", xet_hash[:2], xet_hash).absolute()
        shared_path.parent.mkdir(parents=True)
        blob_path.rename(shared_path)
        blob_path.symlink_to(shared_path)
        return shared_path
    for link_path in list(path.parent.iterdir()):
        contents = link_path.read_bytes()
        link_path.unlink()
        link_path.write_bytes(contents)
    return path


@pytest.mark.parametrize("layout", ["shared", "copies"])
@pytest.mark.parametrize("is_available", [True, False])
def test_intact_cache_is_used_in_every_layout(hub: Hub, layout: str, is_available: bool) -> None:
    assert_intact_import("first")
    weights_path = convert_cache(layout)
    hub.faults["GET", WEIGHTS_NAME] = ["403"] * 100
    hub.faults["HEAD", "config.json"] = [] if is_available else ["503"] * 100
    assert_intact_import("second")
    assert weights_path.read_bytes() == Path("source", WEIGHTS_NAME).read_bytes()


@pytest.mark.parametrize("layout", ["shared", "copies"])
def test_corrupt_weights_are_replaced_in_every_layout(hub: Hub, layout: str) -> None:
    assert_intact_import("first")
    weights_path = convert_cache(layout)
    weights_path.write_text("error page")
    assert_intact_import("second")
    assert weights_path.exists()


def test_adapter_is_refused(hub: Hub) -> None:
    hub.commits["a" * 40]["adapter_config.json"] = b"{}"
    assert "adapters such as LoRA are unsupported" in try_command(*IMPORT_ARGUMENTS, "stages").stderr
