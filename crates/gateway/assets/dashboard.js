// Polls overview.json and renders it. Values enter the page only as text nodes and attributes, never as markup.

import { drawChart } from "./chart.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const FETCH_TIMEOUT_MILLISECONDS = 10000;
const MAX_CONTRIBUTOR_ROW_COUNT = 100;
const IDENTITY_PREFIX_LENGTH = 12;
const MEMBER_STATE_ORDER = ["available", "learner", "unavailable"];

const getElement = (id) => document.getElementById(id);
const formatCompact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;

function formatDuration(seconds) {
  const [unitSeconds, unit] = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / unitSeconds)} ${unit}`;
}

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

// Replaces children only when they differ, which preserves tooltips and selections between polls.
function updateChildren(id, children) {
  const previous = getElement(id).childNodes;
  if (previous.length !== children.length || children.some((child, index) => !child.isEqualNode(previous[index]))) {
    getElement(id).replaceChildren(...children);
  }
}

function renderNotices(id, notices) {
  const items = notices.map((notice) => createElement("li", {}, notice));
  updateChildren(id, items);
}

function renderState(state, reasons) {
  Object.assign(getElement("run-state"), { textContent: state, className: reasons.length ? "badge error" : "badge" });
  renderNotices("wait-reasons", reasons);
}

function describeState(overview) {
  if (!overview.is_initialized) return "Forming";
  if (overview.wait_reasons.length > 0) return "Waiting";
  if (overview.is_paused) return "Paused";
  return overview.saved_step < overview.total_steps ? "Training" : "Serving";
}

function renderTile(id, value, detail) {
  getElement(id).textContent = value;
  getElement(`${id}-detail`).textContent = detail;
}

function renderTiles(overview) {
  const { saved_step: step, total_steps: totalSteps, saved_tokens: tokens, validation, history } = overview;
  renderTile("saved-step", formatInteger(step), `of ${formatInteger(totalSteps)}; ${formatCompact(tokens)} tokens`);
  const validationText = validation
    ? `validation ${validation.loss.toFixed(3)} at step ${formatInteger(validation.step)}`
    : "not validated yet";
  renderTile("loss", overview.training_loss?.toFixed(3) ?? "–", validationText);
  const rate = history.tokens_per_second;
  const remainingSeconds = (((totalSteps - step) / step) * tokens) / rate;
  const hasEstimate = rate > 0 && overview.wait_reasons.length === 0;
  const idleText = step >= totalSteps && step > 0 ? "training has ended" : "no estimate";
  renderTile(
    "throughput",
    formatInteger(rate),
    hasEstimate ? `about ${formatDuration(remainingSeconds)} left` : idleText,
  );
  const schedule = `age ${formatDuration(history.epoch_age_seconds)} of ${formatDuration(overview.rotation_interval_seconds)}`;
  const rotation = overview.pending_epoch === null ? schedule : `rotating to epoch ${overview.pending_epoch}`;
  renderTile(
    "epoch",
    formatInteger(overview.epoch),
    `${rotation}; ${formatInteger(overview.rotation_count)} rotations`,
  );
}

function createMember(member) {
  return createElement("i", {
    className: `member ${member.state}${member.is_coordinator && member.state === "available" ? " coordinator" : ""}`,
    title: `${member.identity}\n${member.state}, ${member.microbatch_count} microbatches`,
  });
}

function createStage(stage, stageIndex, bottleneck) {
  const getRank = (member) => MEMBER_STATE_ORDER.indexOf(member.state);
  const availableCount = stage.members.filter((member) => member.state === "available").length;
  const title = `stage ${stageIndex}: ${availableCount} replicas available; a save needs ${stage.quorum_size}`;
  const element = createElement(
    "div",
    { className: "stage", title },
    createElement("b", { className: stage.is_guarded ? "stage-index guarded" : "stage-index" }, stageIndex),
    ...stage.members.toSorted((first, second) => getRank(first) - getRank(second)).map(createMember),
    createElement("span", { className: "stage-count" }, availableCount),
  );
  element.classList.toggle("blocked", stage.available_quorum_replica_count < stage.quorum_size);
  element.classList.toggle("bottleneck", bottleneck?.stage_index === stageIndex);
  return element;
}

function renderStages({ stages, bottleneck }) {
  updateChildren(
    "stages",
    stages.map((stage, stageIndex) => createStage(stage, stageIndex, bottleneck)),
  );
  const description = bottleneck ? `stage ${bottleneck.stage_index}, ${bottleneck.reason}` : "none";
  getElement("bottleneck").textContent = `Bottleneck: ${description}.`;
}

// Each row starts with a position and an identity.
function renderTable(id, rows, emptyText) {
  const createRow = ([position, identity, ...values]) => {
    const cells = [position, identity.slice(0, IDENTITY_PREFIX_LENGTH), ...values];
    return createElement("tr", { title: identity }, ...cells.map((cell) => createElement("td", {}, cell)));
  };
  const emptyRow = createElement("tr", {}, createElement("td", { className: "muted", colSpan: 5 }, emptyText));
  updateChildren(id, rows.length > 0 ? rows.map(createRow) : [emptyRow]);
}

function renderTables({ join_queue: joiners, contributors }) {
  const joinerRows = joiners.map((joiner, index) => [index + 1, joiner.identity, joiner.stage_index ?? "drawing"]);
  renderTable("join-queue", joinerRows, "Nobody is waiting");
  const filter = getElement("identity-filter").value.trim().toLowerCase();
  const rows = contributors.map((contributor, index) => [
    index + 1,
    contributor.identity,
    formatCompact(contributor.training_tokens),
    formatCompact(contributor.served_tokens),
    `${(100 * contributor.share).toFixed(2)}%`,
  ]);
  const matchingRows = rows.filter(([, identity]) => identity.startsWith(filter)).slice(0, MAX_CONTRIBUTOR_ROW_COUNT);
  renderTable("contributors", matchingRows, filter ? "No identity matches" : "No credit yet");
}

function renderOverview(overview) {
  const { training_loss: training, validation_loss: validation, throughput } = overview.history;
  renderState(describeState(overview), overview.wait_reasons);
  getElement("activity").textContent = overview.activity && `This node: ${overview.activity}`;
  renderNotices("warnings", overview.warnings);
  renderTiles(overview);
  drawChart(getElement("loss-chart"), { training, validation });
  drawChart(getElement("throughput-chart"), { training: throughput }, { includesZero: true });
  renderStages(overview);
  renderTables(overview);
  getElement("identity-filter").oninput = () => renderTables(overview);
}

async function pollOverview() {
  try {
    const response = await fetch("overview.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderOverview(await response.json());
    document.body.classList.remove("disconnected");
  } catch (error) {
    renderState("Disconnected", [`The node did not answer (${error.message}). The figures below are outdated.`]);
    document.body.classList.add("disconnected");
  }
  setTimeout(pollOverview, POLL_INTERVAL_MILLISECONDS);
}

pollOverview();
