// Polls the node's public routes and renders each panel.

import { diagnoseFinality } from "./diagnosis.js";
import { findElement, formatCount } from "./dom.js";
import { renderHistory } from "./history.js";
import { attachLookupForm } from "./lookup-form.js";
import { MetricsWindow } from "./metrics.js";
import { renderPeers } from "./peers.js";
import { normalizeRecords } from "./slots.js";
import { renderSupply } from "./supply.js";
import { renderTiles } from "./tiles.js";
import { attachTimelineControls, renderTimeline } from "./timeline.js";
import { pollValidators } from "./validators.js";

const POLL_PERIOD_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
/** As many as the node has slot records. */
const RECENT_BLOCK_COUNT = 64;

const metrics = new MetricsWindow();
/** @type {BlockHeader[]} */
let cachedBlocks = [];

/** @param {string} path */
async function fetchText(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`GET /${path} returned status ${response.status}`);
  return response.text();
}

/** @param {number} tipHeight @param {number} count @returns {Promise<BlockHeader[]>} */
async function fetchHeaders(tipHeight, count) {
  const length = Math.min(count, RECENT_BLOCK_COUNT, tipHeight + 1);
  const requests = Array.from({ length }, async (_, index) =>
    JSON.parse(await fetchText(`v1/blocks/${tipHeight - index}?payments=false`)),
  );
  // Older blocks may be pruned, or not yet backfilled.
  const headers = await Promise.all(requests.map((request) => request.catch(() => null)));
  return headers.includes(null) ? headers.slice(0, headers.indexOf(null)) : headers;
}

/**
 * Slot records lack the blocks from while the node was down or cut off, which the chain has.
 * @param {NodeStatus} status
 */
async function fetchRecentBlocks({ finalized, sync_state }) {
  if (sync_state !== "ready") return [];
  const [newest] = cachedBlocks;
  if (newest?.root === finalized.root) return cachedBlocks;
  const added = newest
    ? await fetchHeaders(finalized.height, finalized.height - newest.height)
    : [];
  cachedBlocks =
    newest && added.at(-1)?.parent_root === newest.root
      ? [...added, ...cachedBlocks].slice(0, RECENT_BLOCK_COUNT)
      : await fetchHeaders(finalized.height, RECENT_BLOCK_COUNT);
  return cachedBlocks;
}

/** @returns {Promise<Snapshot>} */
async function fetchSnapshot() {
  const paths = ["metrics", "v1/status", "v1/slots", "v1/peers", "v1/aggregation"];
  const [metricsText, ...bodies] = await Promise.all(paths.map(fetchText));
  metrics.addScrape(metricsText, performance.now());
  const [status, { slots }, { peers }, aggregation] = bodies.map((body) => JSON.parse(body));
  const blocks = await fetchRecentBlocks(status);
  const isCurrent = status.sync_state === "ready" && !status.is_stale;
  const supply = isCurrent ? await fetchText("v1/supply").then(JSON.parse, () => null) : null;
  return { status, slots: normalizeRecords(status, slots), peers, aggregation, blocks, supply };
}

/** @param {Diagnosis} diagnosis */
function renderBanner({ severity, title, detail }) {
  findElement("#banner").dataset.severity = severity;
  findElement("#banner-title").textContent = title;
  findElement("#banner-detail").textContent = detail;
}

/** @param {NodeStatus} status */
function renderIdentity(status) {
  const role = status.is_follower ? "follower" : "observer";
  findElement("#identity").textContent = [
    status.node_index === null ? role : `node ${status.node_index}`,
    `${formatCount(status.validator_count)} validators on ${formatCount(status.node_count)} nodes`,
    `${status.prover_profile} prover`,
    `chain ${status.chain_id.slice(0, 10)}`,
    `slot ${formatCount(status.current_slot)}`,
  ].join(" · ");
}

async function refreshPage() {
  const snapshot = await fetchSnapshot().catch((error) => {
    const detail = `${error.message}. The figures below are out of date.`;
    renderBanner({ severity: "critical", title: "This node does not answer", detail });
    return null;
  });
  setTimeout(refreshPage, POLL_PERIOD_MS);
  findElement("main").classList.toggle("stale", snapshot === null);
  if (snapshot === null) return;
  renderBanner(diagnoseFinality(snapshot));
  renderIdentity(snapshot.status);
  renderTiles(snapshot, metrics);
  renderSupply(snapshot);
  findElement("main").classList.toggle("follower", snapshot.status.is_follower);
  if (snapshot.status.is_follower) return;
  renderTimeline(snapshot);
  renderHistory(snapshot);
  renderPeers(snapshot);
}

attachLookupForm();
attachTimelineControls();
await Promise.all([refreshPage(), pollValidators()]);
