// Polls overview.json and renders it.

import { drawChart } from "./chart.js";
import { createElement, getElement, updateChildren, updateText } from "./dom.js";
import { formatCompact, formatDuration, formatInteger, formatPercent } from "./format.js";
import { getIdentityFilter, renderIdentity } from "./identity.js";
import { renderPromptForm } from "./prompt.js";
import { renderStages } from "./stages.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const FETCH_TIMEOUT_MILLISECONDS = 10000;
const MAX_CONTRIBUTOR_ROW_COUNT = 100;
const IDENTITY_PREFIX_LENGTH = 8;

function renderNotices(id, notices) {
  const items = notices.map((notice) => createElement("li", {}, notice));
  updateChildren(getElement(id), items);
}

function renderState(state, reasons) {
  updateText("run-state", state);
  getElement("run-state").classList.toggle("error", reasons.length > 0);
  renderNotices("wait-reasons", reasons);
}

function describeState(overview) {
  if (!overview.is_initialized) return "Forming";
  if (overview.wait_reasons.length > 0) return overview.is_paused ? "Paused and waiting" : "Waiting";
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
    hasEstimate ? `about ${formatDuration(remainingSeconds)} to the last step` : idleText,
  );
  const schedule = `age ${formatDuration(history.epoch_age_seconds)} of ${formatDuration(overview.rotation_interval_seconds)}`;
  const rotation = overview.pending_epoch === null ? schedule : `rotating to epoch ${overview.pending_epoch}`;
  renderTile(
    "epoch",
    formatInteger(overview.epoch),
    `${rotation}; ${formatInteger(overview.rotation_count)} rotations`,
  );
}

// Each row starts with a position and an identity.
function renderTable(id, rows, emptyText) {
  const createRow = ([position, identity, ...values]) => {
    const prefix = identity.slice(0, IDENTITY_PREFIX_LENGTH);
    const cells = [position, createElement("button", { name: "identity", value: identity }, prefix), ...values];
    return createElement("tr", { title: identity }, ...cells.map((cell) => createElement("td", {}, cell)));
  };
  const emptyRow = createElement("tr", {}, createElement("td", { className: "muted", colSpan: 5 }, emptyText));
  updateChildren(getElement(id), rows.length > 0 ? rows.map(createRow) : [emptyRow]);
}

function renderTables({ join_queue: joiners, contributors }) {
  const joinerRows = joiners.map((joiner, index) => [index + 1, joiner.identity, joiner.stage_index ?? "drawing"]);
  renderTable("join-queue", joinerRows, "Nobody is waiting");
  const filter = getIdentityFilter();
  const rows = contributors.map((contributor, index) => [
    index + 1,
    contributor.identity,
    formatCompact(contributor.training_tokens),
    formatCompact(contributor.served_tokens),
    formatPercent(contributor.share),
  ]);
  const matchingRows = rows.filter(([, identity]) => identity.startsWith(filter)).slice(0, MAX_CONTRIBUTOR_ROW_COUNT);
  renderTable("contributors", matchingRows, filter ? "No credit is listed for this key" : "No credit yet");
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
  renderIdentity(overview);
  renderPromptForm(overview);
  getElement("identity-filter").oninput = () => {
    renderTables(overview);
    renderIdentity(overview);
  };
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
