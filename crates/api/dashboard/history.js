// Draws a stacked bar for each recent slot: the times to its vote, justification and finality.

import { createSvg, findElement, formatCount } from "./dom.js";

const SLOT_COUNT = 32;
const LABEL_PERIOD_SLOTS = 8;
const [HEIGHT, LEFT, TOP, BOTTOM] = [190, 36, 8, 170];
const BAR_WIDTH_FRACTION = 0.78;

/**
 * @param {(timeMs: number) => number} toY @param {number} x @param {number} width
 * @param {SlotRecord} record @param {BlockHeader | undefined} block The slot's finalized block.
 */
function drawSlot(toY, x, width, record, block) {
  const { slot, voted_ms, justified_ms, finalized_ms } = record;
  const segments = {
    [block ? "missed" : "failed"]: finalized_ms === null ? Infinity : null,
    confirm: finalized_ms,
    leaf: justified_ms,
    other: voted_ms,
  };
  const bars = Object.entries(segments).flatMap(([className, timeMs]) => {
    if (timeMs === null) return [];
    const y = toY(timeMs);
    return [createSvg("rect", { class: `bar ${className}`, x, y, width, height: BOTTOM - y })];
  });
  const failure = block ? "finalized here with a later slot" : "not finalized at this node";
  const outcome = finalized_ms === null ? failure : `finalized at ${finalized_ms} ms`;
  const tooltip = `Slot ${slot}: ${formatCount((block ?? record).payment_count)} payments, ${outcome}`;
  const group = createSvg("g", {}, createSvg("title", {}, tooltip), ...bars);
  if (slot % LABEL_PERIOD_SLOTS === 0) {
    const position = { x: x + width, y: HEIGHT - 4, "text-anchor": "end" };
    group.append(createSvg("text", position, formatCount(slot)));
  }
  return group;
}

/** @param {Snapshot} snapshot */
export function renderHistory({ status, slots, blocks }) {
  const chart = findElement("#history");
  // The chart takes its card's width, so that a narrow screen shows every slot without scrolling.
  const width = chart.clientWidth;
  const columnWidth = (width - LEFT) / SLOT_COUNT;
  const firstSlot = status.current_slot - SLOT_COUNT;
  // The first record may be of the slot in which the node started.
  const records = slots
    .slice(1)
    .filter(({ slot }) => firstSlot <= slot && slot < status.current_slot);
  const slotMs = status.slot_duration_ms;
  const maxMs = records.some((record) => (record.finalized_ms ?? 0) > slotMs) ? 2 * slotMs : slotMs;
  /** @param {number} timeMs */
  const toY = (timeMs) => BOTTOM - (BOTTOM - TOP) * Math.min(1, timeMs / maxMs);
  const axis = [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
    const timeMs = fraction * maxMs;
    const [y, className] = [toY(timeMs), timeMs === slotMs ? "deadline" : "grid"];
    return [
      createSvg("line", { class: className, x1: LEFT, x2: width, y1: y, y2: y }),
      createSvg("text", { x: LEFT - 6, y: y + 4, "text-anchor": "end" }, `${timeMs / 1000} s`),
    ];
  });
  chart.setAttribute("viewBox", `0 0 ${width} ${HEIGHT}`);
  chart.replaceChildren(
    ...axis,
    ...records.map((record) =>
      drawSlot(
        toY,
        LEFT + (record.slot - firstSlot) * columnWidth,
        BAR_WIDTH_FRACTION * columnWidth,
        record,
        blocks.find(({ slot }) => slot === record.slot),
      ),
    ),
  );
}
