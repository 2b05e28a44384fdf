// The grid of stages and their members, and the bottleneck.

import { createElement, getElement, updateChildren, updateText } from "./dom.js";

const MEMBER_STATE_ORDER = ["available", "learner", "unavailable"];

function createMember(member, isUnknown) {
  const state = isUnknown ? "unknown" : member.state;
  const labels = [state, member.is_coordinator && state === "available" && "coordinator", member.is_open && "open"];
  return createElement("button", {
    className: ["member", ...labels.filter(Boolean)].join(" "),
    name: "identity",
    value: member.identity,
    title: `${member.identity}\n${labels.filter(Boolean).join(", ")}`,
  });
}

function createStage(stage, stageIndex, { bottleneck, is_availability_unknown: isUnknown }) {
  const getRank = (member) => MEMBER_STATE_ORDER.indexOf(member.state);
  const members = stage.members.toSorted((first, second) => getRank(first) - getRank(second));
  const availableCount = isUnknown ? "?" : members.filter((member) => member.state === "available").length;
  const spareCount = stage.available_quorum_replica_count - stage.quorum_size;
  const voteCount = isUnknown ? "?" : stage.available_quorum_replica_count;
  const title = [
    `Stage ${stageIndex}`,
    `Available replicas: ${availableCount}`,
    `Votes, one for each vetted operator: ${voteCount}; a save needs ${stage.quorum_size}`,
    `Gradient norm: ${stage.gradient_norm?.toPrecision(3) ?? "unknown"}`,
  ].join("\n");
  const element = createElement(
    "div",
    { className: "stage", title },
    createElement("b", { className: stage.is_guarded ? "stage-index guarded" : "stage-index" }, stageIndex),
    ...members.map((member) => createMember(member, isUnknown)),
    createElement("span", { className: "stage-count" }, availableCount),
  );
  element.classList.toggle("blocked", isUnknown ? stageIndex === 0 : spareCount < 0);
  element.classList.toggle("degraded", !isUnknown && spareCount === 0);
  element.classList.toggle("bottleneck", bottleneck?.stage_index === stageIndex);
  return element;
}

export function renderStages(overview) {
  const { stages, bottleneck } = overview;
  const columns = stages.map((stage, stageIndex) => createStage(stage, stageIndex, overview));
  updateChildren(getElement("stages"), columns);
  const description = bottleneck ? `stage ${bottleneck.stage_index}, ${bottleneck.reason}` : "none";
  updateText("bottleneck", `Bottleneck: ${description}.`);
}
