"""Training metrics, TensorBoard logs and the Grafana dashboard, against training clusters."""

import json
import math
import re
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import openai
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_cluster
from playwright.sync_api import Browser, expect
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample
from running_cluster import ROOT, query_status, read_events, run_command, try_command
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

STEP_COUNT = 1_000_000
WARMUP_STEP_COUNT = 100
MUON_LEARNING_RATE = 0.02
PASS_NAMES = ["forward", "backward"]
OPTIMIZER_CONFIG = f"""
[optimizer]
muon_learning_rate = {MUON_LEARNING_RATE}
warmup_fraction = {WARMUP_STEP_COUNT / STEP_COUNT}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("monitoring")
    options = ["--tensorboard", str(directory / "run/tensorboard"), "--time-limit", "20m"]
    with run_cluster(directory, STEP_COUNT, *options, serving_config=OPTIMIZER_CONFIG) as running:
        yield running


def fetch_samples(cluster: LocalCluster) -> list[Sample]:
    families = text_string_to_metric_families(cluster.fetch_text("/metrics"))
    return [sample for family in families for sample in family.samples]


def fetch_values(cluster: LocalCluster, name: str, **labels: str) -> list[float]:
    samples = [sample for sample in fetch_samples(cluster) if sample.name == f"shapeshift_{name}"]
    return [sample.value for sample in samples if labels.items() <= sample.labels.items()]


def read_scalars(cluster: LocalCluster) -> dict[str, list[tuple[int, float]]]:
    """Returns the steps and values of each tag, as TensorBoard reads them."""
    reader = EventAccumulator(str(cluster.output_directory / "tensorboard"), size_guidance={"scalars": 0}).Reload()
    return {tag: [(event.step, event.value) for event in reader.Scalars(tag)] for tag in reader.Tags()["scalars"]}


def fetch_last_steps(cluster: LocalCluster, tags: list[str]) -> list[int]:
    """Returns the last step of each tag, as the `tensorboard` program shows it with its default loader."""
    options = ["--logdir", str(cluster.output_directory / "tensorboard"), "--host", "127.0.0.1", "--port", "0"]
    command = [sys.executable, "-m", "tensorboard.main", "--load_fast", "true", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server, ExitStack() as stack:
        stack.callback(server.terminate)
        url = next(match[0] for line in server.stderr if (match := re.search(r"http://127\.0\.0\.1:\d+", line)))

        def fetch_points(tag: str) -> list[list[float]]:
            try:
                return json.load(urllib.request.urlopen(f"{url}/data/plugin/scalars/scalars?run=.&tag={tag}"))
            except urllib.error.HTTPError:
                return []

        cluster.wait_until("TensorBoard's scalars", lambda: all(fetch_points(tag) for tag in tags))
        return [fetch_points(tag)[-1][1] for tag in tags]


def submit_proposal(cluster: LocalCluster, *arguments: object) -> None:
    run_command("propose", *arguments, "--data-dir", cluster.directory)


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_grafana_queries_name_exported_metrics_and_labels(cluster: LocalCluster) -> None:
    client = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.read_api_key())
    client.completions.create(model="shapeshift", prompt="The", max_tokens=2)
    labels: dict[str, set[str]] = {}

    def record_labels() -> bool:
        labels.update({sample.name: set(sample.labels) for sample in fetch_samples(cluster)})
        return {"shapeshift_validation_loss", "shapeshift_stage_gradient_norm"} <= labels.keys()

    cluster.wait_until("a validation loss and a gradient norm", record_labels)
    panels = json.loads((ROOT / "packaging/grafana-dashboard.json").read_text())["panels"]
    assert panels
    for target in (target for panel in panels for target in panel["targets"]):
        names = re.findall(r"shapeshift_\w+", target["expr"])
        assert names and set(names) <= labels.keys(), target
        used_labels = re.findall(r"(?:by \(|\{\{)(\w+)", target["expr"] + target["legendFormat"])
        assert set(used_labels) <= labels[names[0]], target


def test_dashboard_shows_time_limit_and_separates_validations(cluster: LocalCluster, browser: Browser) -> None:
    def record_other_validation() -> object:
        run_command("probe", "--validation-sequences", 3, "--data-dir", cluster.directory)
        return cluster.fetch_overview()["history"]["other_validation_loss"]

    cluster.wait_until("a validation on other tokens", record_other_validation)
    cluster.wait_until("a periodic validation", lambda: cluster.fetch_overview()["history"]["validation_loss"])
    history = cluster.fetch_overview()["history"]
    assert not [point for point in history["other_validation_loss"] if point in history["validation_loss"]]
    with browser.new_page() as page:
        page.goto(cluster.url)
        expected_text = re.compile(r"about (1\d|20) min to the time limit")
        expect(page.locator("#throughput-detail")).to_have_text(expected_text, timeout=TIMEOUT_SECONDS * 1000)
        assert page.locator("#loss-chart circle.other-validation").count() > 0


def test_tensorboard_and_metrics_follow_rollback_and_learning_rate(cluster: LocalCluster) -> None:
    submit_proposal(cluster, "checkpoint")
    cluster.wait_until("a checkpoint", lambda: query_status(cluster.directory).get("checkpoints"))
    checkpoint_step = query_status(cluster.directory)["checkpoints"][-1]["step"]
    cluster.wait_until("steps to undo", lambda: cluster.fetch_overview()["saved_step"] > checkpoint_step + 20)
    submit_proposal(cluster, "pause")
    submit_proposal(cluster, "rollback", "--step", checkpoint_step)
    cluster.wait_until("the rollback", lambda: cluster.fetch_overview()["saved_step"] == checkpoint_step)
    tags = ["train/loss", "learning_rate/muon", "gradient_norm/stage_0"]
    cluster.wait_until("TensorBoard to drop the steps", lambda: max(fetch_last_steps(cluster, tags)) == checkpoint_step)
    submit_proposal(cluster, "learning-rate", "--factor", 0.5)
    submit_proposal(cluster, "resume")
    cluster.wait_until("new steps", lambda: cluster.fetch_overview()["saved_step"] > checkpoint_step + 5)
    cluster.wait_until("a validation", lambda: fetch_values(cluster, "validation_loss", tokens="2048"))
    submit_proposal(cluster, "pause")
    cluster.wait_until("the pause", lambda: cluster.fetch_overview()["is_paused"])
    last_step = query_status(cluster.directory)["saved_step"]
    norm_tags = [f"gradient_norm/stage_{stage_index}" for stage_index in range(3)]

    def has_logged_last_step() -> bool:
        scalars = read_scalars(cluster)
        return all(last_step in dict(scalars.get(tag, [])) for tag in [*norm_tags, "validation/loss_on_2048_tokens"])

    def compute_learning_rate(step: int) -> float:
        return MUON_LEARNING_RATE * min(step / WARMUP_STEP_COUNT, 1) * (0.5 if step > checkpoint_step else 1)

    cluster.wait_until("the last step's scalars", has_logged_last_step)
    scalars = read_scalars(cluster)
    saves = read_events(Path(cluster.read_nodes()[0]["data_dir"]), "saved")
    losses = {save["position"]["step"]: save["training_loss"] for save in saves if save["training_loss"] is not None}
    steps = [step for step in sorted(losses) if step <= last_step]
    assert scalars["train/loss"][-len(steps) :] == [(step, pytest.approx(losses[step])) for step in steps]
    expected_rates = [(step, pytest.approx(compute_learning_rate(step))) for step, _ in scalars["train/loss"]]
    assert scalars["learning_rate/muon"] == expected_rates
    assert fetch_values(cluster, "learning_rate", group="muon") == [pytest.approx(compute_learning_rate(last_step + 1))]
    norms = [scalars[tag][-1][1] for tag in norm_tags]
    assert len(set(norms)) == 3 and all(0 < norm < math.inf for norm in norms)
    cluster.wait_until("equal norms", lambda: fetch_values(cluster, "stage_gradient_norm") == pytest.approx(norms))

    checkpoints = query_status(cluster.directory)["checkpoints"]
    superseded = next(checkpoint for checkpoint in checkpoints if checkpoint["kind"] == "superseded")
    submit_proposal(cluster, "rollback", "--step", superseded["step"], "--epoch", superseded["epoch"])
    cluster.wait_until("the undo", lambda: read_scalars(cluster)["train/loss"][-1][0] == checkpoint_step)
    submit_proposal(cluster, "resume")


def test_progress_of_a_long_step(tmp_path: Path) -> None:
    # The activations of a step need several seconds on these links.
    with ExitStack() as stack:
        options: list[object] = ["--stages", 2, "--steps", STEP_COUNT, "--batch-tokens", 16384, "--link", "1mbit,20ms"]
        cluster = LocalCluster(tmp_path / "run", options, stack)

        def is_partly_finished(stage_index: int) -> bool:
            forward, backward = (fetch_values(cluster, "stage_step_progress", **{"pass": name}) for name in PASS_NAMES)
            if len(forward) != 2 or backward[0] >= backward[1]:
                return False
            return 0 < backward[0] < forward[0] if stage_index == 0 else 0 < forward[1] == backward[1] < 1

        # With equal shares, stage 0 gets its first gradient less than one poll before stage 1 has finished.
        cluster.wait_until("finished and unfinished passes in stage 1", lambda: is_partly_finished(1))
        cluster.wait_until("finished and unfinished passes in stage 0", lambda: is_partly_finished(0))


def test_unwritable_tensorboard_directory_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    token = run_command("invite", "--data-dir", cluster.directory).stdout.strip()
    result = try_command("node", "--invite", token, "--data-dir", tmp_path / "node", "--tensorboard", tmp_path / "file")
    assert result.returncode != 0 and "cannot write to --tensorboard" in result.stderr
    assert not (tmp_path / "node/node.json").exists()
