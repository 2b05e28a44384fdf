// Polls overview.json and renders it.

import { drawChart, splitCurve } from "./chart.js";
import { createElement, getElement, updateChildren, updateText } from "./dom.js";
import { updateTabStops } from "./focus.js";
import { formatCompact, formatDuration, formatInteger, formatPercent } from "./format.js";
import { getIdentityFilter, needsApiKey, renderIdentity, resolvePseudonym } from "./identity.js";
import { readErrorMessage, renderPromptForm } from "./prompt.js";
import { renderStages } from "./stages.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const FETCH_TIMEOUT_MILLISECONDS = 10000;
const MAX_CONTRIBUTOR_ROW_COUNT = 100;
const IDENTITY_PREFIX_LENGTH = 8;
const VISIBLE_NOTICE_COUNT = 3;
const UNKNOWN_TEXT = "unknown until this node is admitted";
// A refused API key is sent again after this long, because its account may be created meanwhile.
const API_KEY_RETRY_MILLISECONDS = 10000;

let refusal = { apiKey: "", reason: "", retryTime: 0 };

// The node's messages put commands between backticks.
const formatCommands = (text) =>
  text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", {}, part) : new Text(part)));

function renderNotices(id, notices) {
  const items = notices.map((notice) => createElement("li", {}, ...formatCommands(notice)));
  const [visibleList, details, summary, collapsedList] = getElement(id).querySelectorAll("ul, details, summary");
  const collapsedItems = items.splice(VISIBLE_NOTICE_COUNT);
  getElement(id).hidden = items.length === 0;
  details.hidden = collapsedItems.length === 0;
  updateChildren(visibleList, items);
  updateChildren(summary, [new Text(`${collapsedItems.length} more`)]);
  updateChildren(collapsedList, collapsedItems);
}

function renderState(state, reasons) {
  updateText("run-state", state);
  getElement("run-state").classList.toggle("error", reasons.length > 0);
  renderNotices("wait-reasons", reasons);
}

function describeState(overview) {
  if (overview.is_joining) return "Joining";
  if (!overview.is_initialized) return "Forming";
  if (overview.wait_reasons.length > 0) return overview.is_paused ? "Paused and waiting" : "Waiting";
  if (overview.is_paused) return "Paused";
  return overview.saved_step < overview.total_steps ? "Training" : "Serving";
}

function renderTile(id, value, detail) {
  getElement(id).textContent = value;
  getElement(`${id}-detail`).textContent = detail;
}

function describeRemainingTime(overview) {
  const { saved_step: step, total_steps: totalSteps, time_limit_seconds: limitSeconds } = overview;
  const rate = overview.history.tokens_per_second;
  if (step >= totalSteps && step > 0) return "training has ended";
  if (rate <= 0 || overview.wait_reasons.length > 0) return "no estimate";
  const remainingSeconds = overview.remaining_tokens / rate;
  return limitSeconds !== null && limitSeconds < remainingSeconds
    ? `about ${formatDuration(limitSeconds)} to the time limit`
    : `about ${formatDuration(remainingSeconds)} to the last step`;
}

function describeStepProgress({ stages }) {
  const sum = stages.reduce((sum, { step_progress: { forward, backward } }) => sum + forward + backward, 0);
  return sum > 0 ? `; ${Math.floor((50 * sum) / stages.length)}% of the next step's passes` : "";
}

function renderTiles(overview) {
  if (overview.is_joining) {
    for (const id of ["saved-step", "loss", "throughput", "epoch"]) renderTile(id, "–", UNKNOWN_TEXT);
    return;
  }
  const { saved_step: step, total_steps: totalSteps, saved_tokens: tokens, validation, history } = overview;
  const totals = `of ${formatInteger(totalSteps)}; ${formatCompact(tokens)} tokens`;
  const caveat = overview.is_saved_step_unconfirmed ? "; not confirmed yet" : "";
  renderTile("saved-step", formatInteger(step), totals + caveat + describeStepProgress(overview));
  const validationText = validation
    ? `validation ${validation.loss.toFixed(3)} at step ${formatInteger(validation.step)}, ` +
      `on ${formatCompact(validation.token_count)} tokens`
    : `not validated ${history.validation_loss.length > 0 ? "since the rollback" : "yet"}`;
  renderTile("loss", overview.training_loss?.toFixed(3) ?? "–", validationText);
  renderTile("throughput", formatInteger(history.tokens_per_second), describeRemainingTime(overview));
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

function renderTables(overview) {
  const { join_queue: joiners, contributors, is_joining: isJoining } = overview;
  const joinerRows = joiners.map((joiner, index) => [index + 1, joiner.identity, joiner.stage_index ?? "drawing"]);
  renderTable("join-queue", joinerRows, isJoining ? UNKNOWN_TEXT : "Nobody is waiting");
  const filter = getIdentityFilter();
  const rows = contributors.map((contributor, index) => [
    index + 1,
    contributor.identity,
    formatCompact(contributor.training_tokens),
    formatCompact(contributor.served_tokens),
    formatPercent(contributor.share),
  ]);
  const matchingRows = rows.filter(([, identity]) => identity.startsWith(filter)).slice(0, MAX_CONTRIBUTOR_ROW_COUNT);
  const filteredText = needsApiKey(overview) ? "Finding a public key needs an API key" : "No credit is listed for this key";
  const emptyText = filter ? filteredText : "No credit yet";
  renderTable("contributors", matchingRows, isJoining ? UNKNOWN_TEXT : emptyText);
  updateTabStops();
}

function renderCharts({ history }) {
  drawChart(getElement("loss-chart"), {
    training: splitCurve(history.training_loss, history.gap_steps),
    validation: splitCurve(history.validation_loss, []),
    "other-validation": history.other_validation_loss.map((point) => [point]),
  });
  const throughput = splitCurve(history.throughput, history.gap_steps);
  drawChart(getElement("throughput-chart"), { training: throughput }, { includesZero: true });
}

function describeRollback({ recent_rollback: rollback }) {
  if (!rollback) return [];
  const [fromStep, toStep] = [rollback.from_step, rollback.to_step].map(formatInteger);
  const action = rollback.is_undo ? "undid a rollback, which returned the run" : "rolled the run back";
  const age = formatDuration(rollback.age_seconds);
  return [`${age} ago, the founders ${action} from step ${fromStep} to the checkpoint of step ${toStep}.`];
}

function renderOverview(overview) {
  resolvePseudonym(overview);
  renderState(describeState(overview), overview.wait_reasons);
  const repeatsReason = overview.wait_reasons.some((reason) => overview.activity === `waiting: ${reason}`);
  const activity = repeatsReason ? "waiting" : overview.activity;
  updateChildren(getElement("activity"), formatCommands(activity && `This node: ${activity}`));
  renderNotices("warnings", [...describeRollback(overview.history), ...overview.warnings]);
  renderTiles(overview);
  renderCharts(overview);
  renderStages(overview);
  renderTables(overview);
  renderIdentity(overview);
  renderPromptForm(overview);
  getElement("identity-filter").oninput = () => {
    renderTables(overview);
    renderIdentity(overview);
  };
}

// Without an accepted API key, the overview has pseudonyms in place of identities.
async function fetchOverview() {
  const sendRequest = (headers) =>
    fetch("overview.json", { headers, signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
  const apiKey = getElement("api-key").value.trim();
  if (apiKey !== refusal.apiKey || performance.now() >= refusal.retryTime) {
    refusal = { apiKey, reason: "", retryTime: 0 };
    if (/^[!-~]+$/.test(apiKey)) {
      const selection = /^~[0-9a-f]+$/.test(getIdentityFilter()) ? { "X-Selected-Pseudonym": getIdentityFilter() } : {};
      const response = await sendRequest({ Authorization: `Bearer ${apiKey}`, ...selection }).catch(() => null);
      if (response?.ok) {
        updateText("api-key-error", "");
        return response;
      }
      refusal.reason = response ? await readErrorMessage(response) : "the node did not answer";
      if (response?.status === 401) refusal.retryTime = performance.now() + API_KEY_RETRY_MILLISECONDS;
    } else if (apiKey) {
      refusal.reason = "it must be one word of ASCII characters";
    }
  }
  updateText("api-key-error", refusal.reason && `The API key was not accepted: ${refusal.reason}`);
  return sendRequest({});
}

async function pollOverview() {
  try {
    const response = await fetchOverview();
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
