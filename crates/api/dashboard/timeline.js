// Draws one slot in its five intervals. Above are the steps and jobs that this node measured. Below
// are the planned proof trees, with one row for each prover.

import { createSvg, findElement, formatCount, formatIdentifier } from "./dom.js";
import { isVoterInSlot } from "./validators.js";

const INTERVALS = ["propose", "vote", "aggregate", "merge", "confirm"];
/** Each marker's label, field in a slot record, and deadline in intervals. */
const MILESTONES = /** @type {const} */ ([
  ["block", "validated_ms", 1],
  ["voted", "voted_ms", 2],
  ["justified", "justified_ms", 4],
  ["root proof", "root_ms", 4],
  ["finalized", "finalized_ms", 5],
]);
/** The consecutive steps to finality: each one's name, and the field that holds its end. */
const STEPS = /** @type {const} */ ([
  ["block", "validated_ms"],
  ["vote", "voted_ms"],
  ["vote aggregation", "justified_ms"],
  ["finalization", "finalized_ms"],
]);
const MIN_LABELED_STEP_WIDTH = 105;
const MAX_RETAINED_SLOTS = 256;
const [WIDTH, LEFT, RIGHT] = [1240, 84, 1236];
const [MILESTONES_TOP, MILESTONE_ROW_HEIGHT, MEASURED_TOP] = [26, 15, 108];
const [JOBS_TOP, PLAN_HEADING_TOP, PLAN_TOP] = [128, 152, 176];
const [MAX_PLAN_HEIGHT, MAX_ROW_HEIGHT, MIN_LABELED_ROW_HEIGHT] = [208, 22, 11];

/** @typedef {(timeMs: number) => number} TimeScale */
/** @typedef {{record: SlotRecord, jobs: AggregationReport["recent_jobs"], plans?: AggregationReport, block?: BlockHeader}} SlotView */

/** A response has only the current plans and the last jobs. @type {Map<number, SlotView>} */
const viewsBySlot = new Map();
/** Null while the timeline follows the last slot. @type {number | null} */
let pausedSlot = null;
/** @type {NodeStatus} */
let latestStatus;

/** @param {SlotRecord} record */
function listMilestones(record) {
  const intervalMs = latestStatus.slot_duration_ms / INTERVALS.length;
  const isVoter = isVoterInSlot(latestStatus, record.slot);
  return MILESTONES.filter(
    ([, field]) => isVoter || field === "finalized_ms" || record[field] !== null,
  ).map(([name, field, intervalCount]) => {
    const [timeMs, deadlineMs] = [record[field], intervalCount * intervalMs];
    const severity = timeMs === null ? "critical" : timeMs > deadlineMs ? "warning" : "healthy";
    const label = `${name}: ${timeMs === null ? "none" : `${formatCount(timeMs)} ms`}`;
    return { label, severity, timeMs, deadlineMs };
  });
}

/** The completed steps, slowest first. @param {SlotRecord} record */
function listSteps(record) {
  const steps = [];
  let startMs = 0;
  for (const [name, field] of STEPS) {
    const endMs = record[field];
    if (endMs === null || endMs < startMs) continue;
    steps.push({ name, startMs, endMs, durationMs: endMs - startMs });
    startMs = endMs;
  }
  return steps.sort((left, right) => right.durationMs - left.durationMs);
}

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

/** @param {TimeScale} toX @param {SlotRecord} record */
function drawSteps(toX, record) {
  return listSteps(record).flatMap(({ name, startMs, endMs, durationMs }, index) => {
    const [x, className] = [toX(startMs), index === 0 ? "bar step slowest" : "bar step"];
    const width = Math.max(1, toX(endMs) - x - 1);
    const bar = createSvg(
      "rect",
      { class: className, x, y: MEASURED_TOP - 1, width, height: 16, rx: 2 },
      createSvg("title", {}, `Measured: ${name} in ${formatCount(durationMs)} ms`),
    );
    const label = createSvg("text", { class: "step-label", x: x + 6, y: MEASURED_TOP + 11 }, name);
    return width >= MIN_LABELED_STEP_WIDTH ? [bar, label] : [bar];
  });
}

/**
 * Each label has its own row, below those to its left, so that later markers start below it.
 * @param {TimeScale} toX @param {SlotRecord} record
 */
function drawMilestones(toX, record) {
  const markers = listMilestones(record)
    .map((milestone) => ({ ...milestone, x: toX(milestone.timeMs ?? milestone.deadlineMs) }))
    .sort((left, right) => left.x - right.x);
  return markers.map(({ label, severity, x }, rowIndex) => {
    const y = MILESTONES_TOP + rowIndex * MILESTONE_ROW_HEIGHT;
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
  const source = className.startsWith("planned") ? "Planned" : "Measured";
  const tooltip = `${source}: ${shape.raw_votes} raw votes and ${shape.children} proofs in ${end_ms - start_ms} ms`;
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
  const bars = positions.flatMap((position, index) => {
    // A job that ends before its round starts has no duration in the plan.
    if (position.end_ms === position.start_ms) return [];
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
  const labels = labeledNodes.map((node) => drawRowLabel(`node ${node}`, toY(node)));
  const trees = rounds.flatMap(({ startMs, ...round }) =>
    startMs === null ? [] : drawTree((timeMs) => toX(startMs + timeMs), toY, rowHeight, round),
  );
  return { elements: [...labels, ...trees], height: nodes.size * rowHeight };
}

/** @param {SlotView} view */
function renderChart({ record, jobs, plans }) {
  const slotMs = latestStatus.slot_duration_ms;
  /** @type {TimeScale} */
  const toX = (timeMs) => LEFT + (RIGHT - LEFT) * Math.min(1, timeMs / slotMs);
  const plan = plans ? drawPlan(toX, record, plans) : { elements: [], height: 0 };
  const planNote = plans
    ? "Times from the cost model"
    : "Not recorded: this page was not polling during the slot";
  const height = PLAN_TOP + plan.height + 4;
  const chart = findElement("#timeline");
  chart.setAttribute("viewBox", `0 0 ${WIDTH} ${height}`);
  chart.replaceChildren(
    ...drawIntervals(toX, slotMs / INTERVALS.length, height),
    createSvg("text", { class: "section", y: MILESTONES_TOP + 10 }, "Measured"),
    ...drawMilestones(toX, record),
    drawRowLabel("steps", MEASURED_TOP + 7),
    ...drawSteps(toX, record),
    drawRowLabel("own jobs", JOBS_TOP + 7),
    ...jobs.map((job) => drawJob(toX, job, getClassName(job.class, job), JOBS_TOP + 7, 12)),
    createSvg("line", { class: "grid", x2: RIGHT, y1: PLAN_HEADING_TOP, y2: PLAN_HEADING_TOP }),
    createSvg("text", { class: "section", y: PLAN_HEADING_TOP + 17 }, "Planned"),
    createSvg("text", { x: LEFT + 8, y: PLAN_HEADING_TOP + 17 }, planNote),
    ...plan.elements,
  );
}

/** @param {SlotView} view */
function describeBlock({ record, block }) {
  const { proposer, payment_count } = block ?? record;
  if (proposer === null) return "this node has received no block";
  const isMissed = record.proposer === null && isVoterInSlot(latestStatus, record.slot);
  const note = isMissed ? "; this node missed the slot" : "";
  return `${formatCount(payment_count)} payments, proposed by node ${proposer}${note}`;
}

/** Empty without a job. @param {SlotView["jobs"]} jobs */
function describeLongestJob(jobs) {
  /** @param {ProvingJob} job */
  const getDurationMs = (job) => job.end_ms - job.start_ms;
  const [job] = jobs.toSorted((left, right) => getDurationMs(right) - getDurationMs(left));
  if (!job) return "";
  const kind = job.shape.depth === 0 ? "leaf proof" : "merge";
  const jobClass = formatIdentifier(job.class);
  const name = job.class.endsWith("_round") ? `${kind} of the ${jobClass}` : jobClass;
  return ` This node's longest job: ${name}, ${formatCount(getDurationMs(job))} ms.`;
}

/** @param {SlotView} view */
function renderSummary(view) {
  const { record, jobs } = view;
  const title = `Slot ${formatCount(record.slot)}: ${describeBlock(view)}`;
  findElement("#timeline-title").textContent = title;
  const [step] = listSteps(record);
  const stepLabel = record.finalized_ms === null ? "Slowest completed step" : "Slowest step";
  findElement("#slowest-step").textContent =
    (step
      ? `${stepLabel}: ${step.name}, ${formatCount(step.durationMs)} ms.`
      : "No step completed.") + describeLongestJob(jobs);
  const misses = listMilestones(record)
    .filter(({ severity }) => severity !== "healthy")
    .map(({ label, deadlineMs }) => `${label} (deadline ${formatCount(deadlineMs)} ms)`);
  const deadlines = findElement("#missed-deadlines");
  deadlines.dataset.severity = misses.length > 0 ? "warning" : "healthy";
  deadlines.textContent =
    misses.length > 0 ? `Missed – ${misses.join("; ")}.` : "No deadline was missed.";
}

/** The selected slot and its neighbors among the retained slots that have ended. */
function getSelection() {
  const slots = [...viewsBySlot.keys()]
    .filter((slot) => slot < latestStatus.current_slot)
    .sort((left, right) => left - right);
  const index = slots.findLastIndex((slot) => slot <= (pausedSlot ?? Infinity));
  return { previous: slots[index - 1], selected: slots[index], next: slots[index + 1] };
}

function renderSelectedSlot() {
  const { previous, selected, next } = getSelection();
  const view = viewsBySlot.get(selected);
  if (!view) return;
  findElement("#previous-slot").toggleAttribute("disabled", previous === undefined);
  findElement("#next-slot").toggleAttribute("disabled", next === undefined);
  findElement("#pause").removeAttribute("disabled");
  findElement("#pause").textContent = pausedSlot === null ? "Pause" : "Resume";
  renderSummary(view);
  renderChart(view);
}

/** Draws the paused slot, or else the last slot that has ended. @param {Snapshot} snapshot */
export function renderTimeline({ status, slots, aggregation, blocks }) {
  if (status.chain_id !== latestStatus?.chain_id) {
    viewsBySlot.clear();
    pausedSlot = null;
  }
  latestStatus = status;
  for (const record of slots) {
    const retained = viewsBySlot.get(record.slot);
    const jobs = aggregation.recent_jobs.filter((job) => job.slot === record.slot);
    viewsBySlot.set(record.slot, {
      record,
      jobs: retained && retained.jobs.length > jobs.length ? retained.jobs : jobs,
      plans: aggregation.slot === record.slot ? aggregation : retained?.plans,
      block:
        blocks.find(({ slot, height }) => slot === record.slot && height > 0) ?? retained?.block,
    });
  }
  for (const slot of viewsBySlot.keys()) {
    const isRetained = slot >= status.current_slot - MAX_RETAINED_SLOTS || slot === pausedSlot;
    if (!isRetained) viewsBySlot.delete(slot);
  }
  renderSelectedSlot();
}

export function attachTimelineControls() {
  /** @param {string} selector @param {() => number | null} getPausedSlot */
  const attachButton = (selector, getPausedSlot) =>
    findElement(selector).addEventListener("click", () => {
      pausedSlot = getPausedSlot();
      renderSelectedSlot();
    });
  attachButton("#previous-slot", () => getSelection().previous);
  attachButton("#next-slot", () => getSelection().next);
  attachButton("#pause", () => (pausedSlot === null ? getSelection().selected : null));
}
