// The row of headline figures.

import { createHtml, findElement, formatCount, formatIdentifier } from "./dom.js";

/** @import { MetricsWindow } from "./metrics.js" */

const THROUGHPUT_SLOT_COUNT = 5;

/** @param {string} id @param {string} title @param {string} value @param {string} note */
function createTile(id, title, value, note) {
  return createHtml(
    "div",
    { id, class: "tile" },
    createHtml("h2", {}, title),
    createHtml("strong", {}, value),
    createHtml("p", { class: "note" }, note),
  );
}

/** @param {NodeStatus} status */
function createChainTiles({ head, justified, finalized, current_slot }) {
  const age = Math.max(0, current_slot - finalized.checkpoint_slot);
  const finalizedNote = `height ${formatCount(finalized.height)} · clock lag ${formatCount(age)}`;
  /** @param {number} slot */
  const formatSlot = (slot) => `slot ${formatCount(slot)}`;
  return [
    createTile("head", "Head", formatSlot(head.slot), `root ${head.root.slice(0, 10)}`),
    createTile(
      "justified",
      "Justified",
      formatSlot(justified.checkpoint_slot),
      `root ${justified.root.slice(0, 10)}`,
    ),
    createTile("finalized", "Finalized", formatSlot(finalized.checkpoint_slot), finalizedNote),
  ];
}

/** @param {MetricsWindow} metrics */
function createLatencyTile(metrics) {
  const [median, tail] = [0.5, 0.99].map((quantile) => {
    const bounds = metrics.estimateQuantile("slotfin_finality_latency_seconds", quantile);
    if (bounds === null) return "–";
    const [min, max] = [bounds.min.toFixed(1), bounds.max.toFixed(1)];
    if (bounds.max === Infinity) return `over ${min} s`;
    return min === max ? `${min} s` : `${min}–${max} s`;
  });
  return createTile(
    "latency",
    "Finality latency, p50",
    median,
    `p99 ${tail} · ${metrics.describePeriod()}`,
  );
}

/** @param {Snapshot} snapshot */
function createThroughputTile({ status, blocks }) {
  if (blocks.length < Math.min(THROUGHPUT_SLOT_COUNT, status.finalized.height + 1))
    return createTile("throughput", "Throughput", "–", "no blocks available");
  // The previous slot may still be finalized by this slot's vote, so it counts only once it is.
  const lastSlot = Math.max(status.finalized.checkpoint_slot, status.current_slot - 2, 1);
  const paymentCount = blocks
    .filter(({ slot }) => lastSlot - THROUGHPUT_SLOT_COUNT < slot)
    .reduce((total, record) => total + record.payment_count, 0);
  const seconds = (Math.min(THROUGHPUT_SLOT_COUNT, lastSlot) * status.slot_duration_ms) / 1000;
  return createTile(
    "throughput",
    "Throughput",
    `${formatCount(paymentCount / seconds)} tx/s`,
    `finalized · last ${seconds} s`,
  );
}

/** @param {MetricsWindow} metrics */
function createRefusalTile(metrics) {
  const refusals = metrics
    .getIncreases("slotfin_payments_refused_total")
    .filter(({ count }) => count > 0);
  const total = refusals.reduce((sum, { count }) => sum + count, 0);
  const causes = refusals.map(
    ({ label, count }) => `${formatCount(count)} ${formatIdentifier(label)}`,
  );
  return createTile(
    "refusals",
    "Refused by this node",
    formatCount(total),
    [...causes, metrics.describePeriod()].join(" · "),
  );
}

/** @param {Snapshot} snapshot @param {MetricsWindow} metrics */
export function renderTiles(snapshot, metrics) {
  findElement("#tiles").replaceChildren(
    ...createChainTiles(snapshot.status),
    createLatencyTile(metrics),
    createThroughputTile(snapshot),
    createRefusalTile(metrics),
  );
}
