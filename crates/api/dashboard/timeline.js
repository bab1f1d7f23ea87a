// Draws one slot: its five intervals, what this node measured, and the planned proof trees with one
// row for each prover. A tree starts when this node signed the round's votes.

import { createSvg, findElement, formatCount } from "./dom.js";

const INTERVALS = ["propose", "vote", "aggregate", "merge", "confirm"];
/** Each step's label, its field in a slot record, and the number of intervals up to its deadline. */
const MILESTONES = /** @type {const} */ ([
  ["block", "validated_ms", 1],
  ["voted", "voted_ms", 2],
  ["justified", "justified_ms", 4],
  ["root proof", "root_ms", 4],
  ["finalized", "finalized_ms", 5],
]);
const [WIDTH, LEFT, RIGHT] = [1240, 84, 1236];
const [MILESTONES_TOP, MILESTONE_ROW_HEIGHT, MEASURED_TOP, PLAN_TOP] = [28, 15, 80, 106];
const [MAX_PLAN_HEIGHT, MAX_ROW_HEIGHT, MIN_LABELED_ROW_HEIGHT] = [208, 22, 11];

/** @typedef {(timeMs: number) => number} TimeScale */

/** @param {string} label @param {number} centerY */
function drawRowLabel(label, centerY) {
  return createSvg("text", { x: LEFT - 8, y: centerY + 4, "text-anchor": "end" }, label);
}

/** @param {TimeScale} toX @param {number} intervalMs @param {number} height */
function drawIntervals(toX, intervalMs, height) {
  return INTERVALS.flatMap((name, index) => {
    const deadlineMs = (index + 1) * intervalMs;
    const [x, endX] = [toX(index * intervalMs), toX(deadlineMs)];
    return [
      ...(index % 2 ? [] : [createSvg("rect", { class: "band", x, width: endX - x, height })]),
      createSvg("line", { class: "deadline", x1: endX, x2: endX, y2: height }),
      createSvg("text", { class: "heading", x: x + 8, y: 16 }, name),
      createSvg(
        "text",
        { x: endX - 6, y: 16, "text-anchor": "end" },
        `${formatCount(deadlineMs)} ms`,
      ),
    ];
  });
}

/** @param {TimeScale} toX @param {number} intervalMs @param {SlotRecord} record */
function drawMilestones(toX, intervalMs, record) {
  return MILESTONES.map(([name, field, intervalCount], index) => {
    const [timeMs, deadlineMs] = [record[field], intervalCount * intervalMs];
    const severity = timeMs === null ? "critical" : timeMs > deadlineMs ? "warning" : "healthy";
    const label = `${name}: ${timeMs === null ? "none" : `${formatCount(timeMs)} ms`}`;
    const [x, y] = [toX(timeMs ?? deadlineMs), MILESTONES_TOP + (index % 3) * MILESTONE_ROW_HEIGHT];
    const anchor =
      x > RIGHT - 140 ? { x: x - 6, "text-anchor": "end" } : { x: x + 6, "text-anchor": "start" };
    return createSvg(
      "g",
      { "data-severity": severity },
      createSvg("line", { class: "milestone", x1: x, x2: x, y1: y, y2: MEASURED_TOP - 5 }),
      createSvg("text", { class: "milestone-label", y: y + 10, ...anchor }, label),
    );
  });
}

/**
 * @param {TimeScale} toX @param {ProvingJob} job @param {string} className
 * @param {number} centerY @param {number} height
 */
function drawJob(toX, { shape, start_ms, end_ms }, className, centerY, height) {
  const [x, y] = [toX(start_ms), centerY - height / 2];
  const width = Math.max(1, toX(end_ms) - x - 1);
  const tooltip = `${shape.raw_votes} raw votes and ${shape.children} proofs in ${end_ms - start_ms} ms`;
  return createSvg(
    "rect",
    { class: `bar ${className}`, x, y, width, height, rx: 2 },
    createSvg("title", {}, tooltip),
  );
}

/** The indexes of the positions above the certificate's pieces. @param {PlanPosition[]} positions */
function findRootMerges(positions) {
  const indexes = new Set();
  // Children precede their parents.
  positions.forEach(({ parent, is_top }, index) => {
    if (is_top || indexes.has(index)) indexes.add(parent);
  });
  return indexes;
}

/** @param {string} jobClass @param {ProvingJob} job */
function getClassName(jobClass, job) {
  const voteClassName = job.shape.depth === 0 ? "leaf" : "merge";
  return (
    { vote_round: voteClassName, confirm_round: "confirm", root_merge: "root" }[jobClass] ?? "other"
  );
}

/**
 * @param {TimeScale} toX Converts times after the round's start.
 * @param {(node: number) => number} toY @param {number} rowHeight
 * @param {{positions: PlanPosition[], jobClass: string}} round
 */
function drawTree(toX, toY, rowHeight, { positions, jobClass }) {
  const edges = positions.flatMap(({ parent, node, end_ms }) => {
    if (parent === null) return [];
    const [x, y] = [toX(end_ms) - 1, toY(node)];
    const [endX, endY] = [toX(positions[parent].start_ms), toY(positions[parent].node)];
    const path = `M${x},${y} C${x + 18},${y} ${endX - 18},${endY} ${endX},${endY}`;
    return [createSvg("path", { class: "edge", d: path })];
  });
  const rootMerges = findRootMerges(positions);
  const bars = positions.map((position, index) => {
    const className = getClassName(rootMerges.has(index) ? "root_merge" : jobClass, position);
    return drawJob(toX, position, `planned ${className}`, toY(position.node), rowHeight * 0.7);
  });
  return [...edges, ...bars];
}

/** @param {TimeScale} toX @param {SlotRecord} record @param {AggregationReport} aggregation */
function drawPlan(toX, record, aggregation) {
  const rounds = [
    { ...aggregation.vote_plan, jobClass: "vote_round", startMs: record.voted_ms },
    { ...aggregation.confirm_plan, jobClass: "confirm_round", startMs: record.confirmed_ms },
  ];
  const nodes = new Set(rounds.flatMap(({ positions }) => positions.map(({ node }) => node)));
  const rowIndexes = new Map(
    [...nodes].sort((left, right) => left - right).map((node, index) => [node, index]),
  );
  const rowHeight = Math.min(MAX_ROW_HEIGHT, MAX_PLAN_HEIGHT / nodes.size);
  /** @param {number} node */
  const toY = (node) => PLAN_TOP + ((rowIndexes.get(node) ?? 0) + 0.5) * rowHeight;
  const labeledNodes = rowHeight >= MIN_LABELED_ROW_HEIGHT ? [...nodes] : [];
  const labels = labeledNodes.map((node) => drawRowLabel(`plan: node ${node}`, toY(node)));
  const trees = rounds.flatMap(({ startMs, ...round }) =>
    startMs === null ? [] : drawTree((timeMs) => toX(startMs + timeMs), toY, rowHeight, round),
  );
  return { elements: [...labels, ...trees], height: nodes.size * rowHeight };
}

/** A report has only the current slot's plans, so the last report of each slot is kept. */
const reportsBySlot = new Map();

/** Draws the last slot that has ended. @param {Snapshot} snapshot */
export function renderTimeline({ status, slots, aggregation }) {
  const record = slots.findLast(({ slot }) => slot < status.current_slot);
  if (!record) return;
  const report = reportsBySlot.get(record.slot) ?? aggregation;
  reportsBySlot.clear();
  reportsBySlot.set(record.slot, report).set(aggregation.slot, aggregation);
  const intervalMs = status.slot_duration_ms / INTERVALS.length;
  /** @type {TimeScale} */
  const toX = (timeMs) => LEFT + (RIGHT - LEFT) * Math.min(1, timeMs / status.slot_duration_ms);
  const plan = drawPlan(toX, record, report);
  const height = PLAN_TOP + plan.height + 4;
  const ownJobs = aggregation.recent_jobs.filter((job) => job.slot === record.slot);
  const block =
    record.proposer === null
      ? "no block"
      : `${formatCount(record.payment_count)} payments, proposed by node ${record.proposer}`;
  findElement("#timeline-title").textContent = `Slot ${formatCount(record.slot)}: ${block}`;
  const chart = findElement("#timeline");
  chart.setAttribute("viewBox", `0 0 ${WIDTH} ${height}`);
  chart.replaceChildren(
    ...drawIntervals(toX, intervalMs, height),
    ...drawMilestones(toX, intervalMs, record),
    drawRowLabel("this node", MEASURED_TOP + 7),
    ...ownJobs.map((job) => drawJob(toX, job, getClassName(job.class, job), MEASURED_TOP + 7, 12)),
    createSvg("line", { class: "grid", x2: RIGHT, y1: PLAN_TOP - 5, y2: PLAN_TOP - 5 }),
    ...plan.elements,
  );
}
