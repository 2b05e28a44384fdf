// The volunteer panel: the stage, state and credit of the selected identity, by default this node's.

import { getElement, updateText } from "./dom.js";
import { formatCompact, formatPercent } from "./format.js";

const filterInput = getElement("identity-filter");

// A public key may end with the checksum that `keygen` prints.
export const getIdentityFilter = () => filterInput.value.trim().toLowerCase().split("-")[0];

const hasPseudonyms = (overview) => overview.identity.startsWith("~");

// Whether the filter is a public key, which no pseudonym can match.
export const needsApiKey = (overview) => hasPseudonyms(overview) && /^[^~]/.test(getIdentityFilter());

// Keeps the selected member when an accepted API key replaces the pseudonyms.
export function resolvePseudonym({ selected_identity: identity }) {
  if (identity && getIdentityFilter().startsWith("~")) filterInput.value = identity;
}

function describeWork(member, overview) {
  if (overview.is_availability_unknown) return "state unknown. No work: no coordinator is reachable";
  if (member.state === "learner") return "catching up. No work until it has fetched the stage and is a replica";
  if (member.is_quarantined) {
    return `quarantined. It ${member.is_open ? "" : "votes, but "}gets no work while it is slow or has broken links`;
  }
  if (member.state === "unavailable") return "unavailable. No work: it is unreachable or behind the saved step";
  if (!overview.is_initialized) return "available. No work: the run is forming";
  if (overview.saved_step >= overview.total_steps) return "available. Training has ended";
  if (overview.is_paused) return "available. No work: training is paused";
  const blockedIndex = overview.stages.findIndex((stage) => stage.available_quorum_replica_count < stage.quorum_size);
  if (blockedIndex >= 0) return `available. No work: stage ${blockedIndex} has too few replicas`;
  if (member.microbatch_count === 0) return "available. No work: the next step's plan does not include it";
  return `available. Microbatches in the next step: ${member.microbatch_count}`;
}

function describeFormerMember({ stage_index: stageIndex, is_removed: isRemoved, suspension_end_epoch: endEpoch }) {
  if (isRemoved) return `Removed from stage ${stageIndex}. This identity cannot return.`;
  if (endEpoch !== null) return `Stage ${stageIndex}, suspended for invalid results. It can return in epoch ${endEpoch}.`;
  // The ledger records a pause as a departure.
  return (
    `Stage ${stageIndex}, offline or paused. It can return to this stage: run "shapeshift resume" if it is paused, ` +
    "or else start its node with the same data directory."
  );
}

function describeMembership(identity, overview) {
  for (const [stageIndex, stage] of overview.stages.entries()) {
    const member = stage.members.find((member) => member.identity === identity);
    const note = member?.is_open ? " It is an open member, which computes but does not vote." : "";
    if (member) return `Stage ${stageIndex}, ${describeWork(member, overview)}.${note}`;
    const machineCount = stage.members.filter((member) => member.operator === identity).length;
    if (machineCount > 0) return `An operator of stage ${stageIndex}. Machines: ${machineCount}.`;
  }
  const queueIndex = overview.join_queue.findIndex((joiner) => joiner.identity === identity);
  if (queueIndex >= 0) return `Position ${queueIndex + 1} in the join queue. No work until it is admitted.`;
  const isOfflineMachine = (member) => member.operator === identity && !member.is_removed;
  const offlineMachine = overview.former_members.find(isOfflineMachine);
  if (offlineMachine) return `An operator of stage ${offlineMachine.stage_index}. Its machines are offline or paused.`;
  const formerMember = overview.former_members.find((member) => member.identity === identity);
  return formerMember ? describeFormerMember(formerMember) : "No work: no stage lists a machine of this identity.";
}

const listMembers = (overview) => [...overview.stages.flatMap((stage) => stage.members), ...overview.former_members];

function describeCredit(identity, overview) {
  const operator = listMembers(overview).find((member) => member.identity === identity)?.operator;
  const credit = overview.contributors.find((contributor) => contributor.identity === (operator ?? identity));
  if (!credit) return "No credit is listed.";
  const [trained, served] = [credit.training_tokens, credit.served_tokens].map(formatCompact);
  const label = operator ? "Its operator's credit" : "Credit";
  const share = `a share of ${formatPercent(credit.share)} of the next charge, which is lower while it is not available`;
  return `${label}: ${trained} tokens trained, ${served} served, ${share}.`;
}

function findIdentities(prefix, overview) {
  const entries = [overview, ...listMembers(overview), ...overview.join_queue, ...overview.contributors];
  return [...new Set(entries.map((entry) => entry.identity))].filter((identity) => identity.startsWith(prefix));
}

export function renderIdentity(overview) {
  if (needsApiKey(overview)) {
    updateText("identity-key", "");
    return updateText(
      "identity-detail",
      "Identities are pseudonyms without an API key, so that nobody can look up a volunteer's stage. Enter an API key, " +
        'clear this field on the dashboard of your own node, or run "shapeshift status" and "shapeshift usage" beside it.',
    );
  }
  const matches = findIdentities(getIdentityFilter() || overview.identity, overview);
  const identity = matches.length === 1 ? matches[0] : "";
  const label = identity === overview.identity ? "This node. " : "";
  const description = identity
    ? `${label}${describeMembership(identity, overview)} ${describeCredit(identity, overview)}`
    : `${matches.length} identities match.`;
  updateText("identity-key", identity);
  const note = hasPseudonyms(overview) ? " Identities are pseudonyms without an API key." : "";
  updateText("identity-detail", description + note);
}

document.addEventListener("click", ({ target }) => {
  if (target.name !== "identity") return;
  filterInput.value = target.value;
  filterInput.dispatchEvent(new Event("input"));
  getElement("identity-detail").scrollIntoView({ block: "nearest" });
});
