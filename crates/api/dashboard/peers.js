// The live stake against the quorum, and the state of each node.

import { getFinalizedSlot, isSlowProver, measureParticipation } from "./diagnosis.js";
import { createHtml, findElement, formatIdentifier, formatStakeShare } from "./dom.js";

/** @typedef {{name: string, stake: string, severity: Severity, state: string, tooltip: string}} Entry */

const SEVERITY_ORDER = ["critical", "warning", "healthy", "inactive"];

/** @param {Peer} peer @returns {Entry} */
function describePeer(peer) {
  const entry = {
    name: peer.name ?? peer.former_name ?? `node ${peer.node}`,
    stake: peer.stake,
    tooltip:
      `Node ${peer.node}: finalized slot ${getFinalizedSlot(peer)}, ` +
      `clock offset ${peer.clock_offset_ms} ms, proving time ${peer.job_time_percent}% of the model`,
  };
  if (peer.name === null)
    return { ...entry, severity: "inactive", state: peer.former_name ? "retired" : "not a member" };
  if (!peer.is_reachable) return { ...entry, severity: "critical", state: "unreachable" };
  if (!peer.is_live) return { ...entry, severity: "warning", state: "not voting" };
  if (isSlowProver(peer)) return { ...entry, severity: "warning", state: "slow prover" };
  if (peer.has_slow_uplink)
    return { ...entry, severity: "warning", state: `slow uplink · ${peer.upload_mbit_s} Mbit/s` };
  return { ...entry, severity: "healthy", state: `round trip ${peer.round_trip_ms} ms` };
}

/** @param {Snapshot} snapshot @returns {Entry} */
function describeOwnNode({ status, peers, aggregation }) {
  const stake = peers.reduce((rest, peer) => rest - BigInt(peer.stake), BigInt(status.total_stake));
  const { is_slow, measured_mbit_s } = status.uplink;
  const condition =
    status.signing_blocker ??
    (isSlowProver(aggregation) ? "slow_prover" : null) ??
    (is_slow ? "slow_uplink" : null);
  const rate = measured_mbit_s === null ? "" : ` · ${measured_mbit_s} Mbit/s`;
  return {
    name: "this node",
    stake: `${stake}`,
    severity: condition === null || condition === "no_validators" ? "healthy" : "warning",
    state: formatIdentifier(condition ?? "voting") + rate,
    tooltip: `Clock offset ${status.clock_offset_ms} ms`,
  };
}

/** @param {Snapshot} snapshot */
export function renderPeers(snapshot) {
  const { status, peers } = snapshot;
  const { stake, state, hasQuorum } = measureParticipation(snapshot);
  const share = formatStakeShare(status, stake);
  findElement("#participation").textContent = `${share} of stake is ${state} · quorum at 66.7%`;
  const fill = findElement("#stake-fill");
  fill.style.width = share;
  fill.dataset.severity = hasQuorum ? "healthy" : "critical";
  const entries = peers.map(describePeer);
  const sortedEntries = SEVERITY_ORDER.flatMap((severity) =>
    entries.filter((entry) => entry.severity === severity),
  );
  const items = [describeOwnNode(snapshot), ...sortedEntries].map((entry) =>
    createHtml(
      "li",
      { "data-severity": entry.severity, title: entry.tooltip },
      createHtml("strong", {}, entry.name),
      createHtml("p", { class: "note" }, `${formatStakeShare(status, entry.stake)} of stake`),
      createHtml("p", { class: "note" }, entry.state),
    ),
  );
  findElement("#peers").replaceChildren(...items);
}
