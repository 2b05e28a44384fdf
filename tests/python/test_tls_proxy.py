"""The API and the dashboard behind nginx, with the configuration of docs/reference/api.md."""

import re
import socket
import ssl
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import openai
import pytest
from gateways import Account
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from playwright.sync_api import Browser, expect
from running_cluster import ROOT, allocate_http_address

MAX_TOKEN_COUNT = 120
# Without drafts each token takes a traversal of these links, so an answer outlasts the client's reaction by far.
LINK = "100mbit,200ms"
SERVING_CONFIG = "max_draft_tokens = 0\n"


@dataclass
class Proxy:
    cluster: LocalCluster
    url: str
    client: openai.OpenAI


def write_nginx_config(directory: Path, address: str, upstream_url: str) -> Path:
    [server] = re.findall(r"```nginx\n(.*?)```", (ROOT / "docs/reference/api.md").read_text(), re.DOTALL)
    server = server.replace("443", address).replace("http://127.0.0.1:8080", upstream_url)
    server = server.replace("/etc/ssl/shapeshift", str(directory))
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    paths = "".join(f"{module}_temp_path {directory}/{module};" for module in modules)
    path = directory / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}} http {{ access_log off; {paths} {server} }}"
    )
    return path


@pytest.fixture(scope="module")
def proxy(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Proxy]:
    directory = tmp_path_factory.mktemp("proxy")
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=shapeshift"
    subprocess.run([*command.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=directory, check=True)
    http_client = openai.DefaultHttpxClient(verify=ssl.create_default_context(cafile=directory / "certificate.pem"))
    with run_cluster(directory, 0, "--link", LINK, serving_config=SERVING_CONFIG) as cluster:
        address = allocate_http_address()
        config_path = write_nginx_config(directory, address, cluster.url)
        with subprocess.Popen(["nginx", "-e", "stderr", "-c", config_path]) as nginx:
            try:
                host, port = address.split(":")
                cluster.wait_until("nginx", lambda: socket.create_connection((host, int(port))))
                url, api_key = f"https://{address}", cluster.read_api_key()
                yield Proxy(cluster, url, openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, http_client=http_client))
            finally:
                nginx.kill()


def count_later_tokens(cluster: LocalCluster) -> int:
    """Returns how many tokens the gateway has sent after the first of their answers."""
    return int(
        re.findall(r"^shapeshift_next_token_seconds_count (\d+)", cluster.fetch_text("/metrics"), re.MULTILINE)[0]
    )


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_tokens_arrive_unbuffered_and_disconnect_cancels(proxy: Proxy) -> None:
    account = Account(proxy.cluster, "local", proxy.cluster.read_api_key())
    previous_token_count = account.wait_for_settlement()
    completions = proxy.client.completions
    # Without `logprobs`, a first token that is an incomplete character would be withheld, and free.
    with completions.create(
        model="shapeshift", prompt="a", max_tokens=MAX_TOKEN_COUNT, logprobs=0, stream=True
    ) as stream:
        next(stream)
    assert 2 <= account.wait_for_settlement() - previous_token_count < MAX_TOKEN_COUNT
    # These events fit in one of nginx's buffers, so a buffering proxy would deliver the first after the last.
    previous_token_count = count_later_tokens(proxy.cluster)
    with completions.create(model="shapeshift", prompt="a", max_tokens=10, stream=True) as stream:
        next(stream)
        assert count_later_tokens(proxy.cluster) - previous_token_count < 9
        assert [chunk.choices[0].finish_reason for chunk in stream] == [None] * 8 + ["length"]


def test_dashboard_streams_answer(proxy: Proxy, browser: Browser) -> None:
    with browser.new_page(ignore_https_errors=True) as page:
        page.goto(proxy.url)
        page.get_by_label("API key").fill(proxy.cluster.read_api_key())
        page.get_by_label("Tokens").fill("3")
        page.get_by_role("button", name="Generate").click()
        expect(page.locator("#answer-detail")).to_contain_text("Finished: 3 tokens", timeout=TIMEOUT_SECONDS * 1000)


def test_identities_need_an_api_key(proxy: Proxy, browser: Browser) -> None:
    identities = [node["identity"] for node in proxy.cluster.read_nodes()]
    with browser.new_page(ignore_https_errors=True) as page:
        for url in [proxy.url, proxy.cluster.url]:
            text = page.request.get(f"{url}/overview.json").text() + page.request.get(f"{url}/metrics").text()
            assert '"members"' in text and not any(identity[:16] in text for identity in identities)
            assert page.request.get(f"{url}/overview.json", headers={"Authorization": "Bearer wrong"}).status == 401
        page.goto(proxy.url)
        key_element = page.locator("#identity-key")
        expect(key_element).to_contain_text("~", timeout=TIMEOUT_SECONDS * 1000)
        page.get_by_label("API key").fill(proxy.cluster.read_api_key())
        expect(key_element).to_have_text(re.compile("|".join(identities)), timeout=TIMEOUT_SECONDS * 1000)
