// Line charts of a value by step, drawn as SVG.

const MARGIN = { left: 48, right: 16, top: 8, bottom: 20 };
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 5 });

function appendShape(parent, tagName, attributes, text = "") {
  const shape = document.createElementNS(parent.namespaceURI, tagName);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  parent.append(shape);
}

// Returns about five round values that enclose `low` to `high`, at least `minSpacing` apart.
function computeTicks(low, high, minSpacing) {
  const roughSpacing = Math.max((high - low) / 5, minSpacing);
  const magnitude = 10 ** Math.floor(Math.log10(roughSpacing));
  const spacing = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughSpacing);
  const firstIndex = Math.floor(low / spacing);
  const tickCount = Math.max(Math.ceil(high / spacing) - firstIndex + 1, 2);
  return Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * spacing);
}

function createScale(ticks, start, end) {
  return (value) => start + ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (end - start);
}

// Divides an array of [step, value] into segments that span none of `gapSteps`.
export function splitCurve(points, gapSteps) {
  return [...Map.groupBy(points, ([step]) => gapSteps.findLastIndex((gapStep) => gapStep <= step)).values()];
}

// Draws `curves`, an object that maps a CSS class to segments. Each is an array of [step, value] and ends in a dot.
export function drawChart(svg, curves, { includesZero = false } = {}) {
  const { width, height } = svg.getBoundingClientRect();
  const points = Object.values(curves).flat(2);
  svg.replaceChildren();
  if (points.length === 0) {
    appendShape(svg, "text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No steps observed yet");
    return;
  }
  const steps = points.map(([step]) => step);
  const values = points.map(([, value]) => value).concat(includesZero ? [0] : []);
  const stepTicks = computeTicks(Math.min(...steps), Math.max(...steps), 1);
  const valueTicks = computeTicks(Math.min(...values), Math.max(...values), 0.01);
  const getX = createScale(stepTicks, MARGIN.left, width - MARGIN.right);
  const getY = createScale(valueTicks, height - MARGIN.bottom, MARGIN.top);
  for (const tick of valueTicks) {
    const y = getY(tick);
    appendShape(svg, "line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y });
    appendShape(svg, "text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, tickFormat.format(tick));
  }
  stepTicks.forEach((tick, index) => {
    const label = `${index === 0 ? "step " : ""}${tickFormat.format(tick)}`;
    appendShape(svg, "text", { x: getX(tick), y: height - 3, "text-anchor": "middle" }, label);
  });
  for (const [className, segments] of Object.entries(curves)) {
    for (const segment of segments) {
      const coordinates = segment.map(([step, value]) => [getX(step), getY(value)]);
      const [cx, cy] = coordinates.at(-1);
      appendShape(svg, "polyline", { class: className, points: coordinates.join(" ") });
      appendShape(svg, "circle", { class: className, cx, cy, r: 3 });
    }
  }
}
