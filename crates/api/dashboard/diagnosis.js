// Names the state of finality and its cause, for the banner.

import { formatCount, formatIdentifier, formatStakeShare } from "./dom.js";

const MAX_LAG_SLOTS = 3;
const MAX_NAMED_PEERS = 8;
const SLOW_PROVER_PERCENT = 200;
/** The titles of the causes that only the node can detect. @type {Record<string, string>} */
const REPORTED_CAUSE_TITLES = {
  clock_behind_chain: "This node's clock is behind the chain",
  admission_closed: "This node acknowledges no payments",
  signing_blocked: "This node cannot sign",
  history_unavailable: "No peer has the history that this node needs",
};

/** @param {{job_time_percent: number}} prover */
export function isSlowProver({ job_time_percent }) {
  return job_time_percent >= SLOW_PROVER_PERCENT;
}

/** The upper 32 bits of a round are its epoch. @param {Peer} peer */
export function getFinalizedSlot(peer) {
  return Math.floor((peer.finalized_round % 2 ** 32) / 2);
}

/** @param {NodeStatus} status @param {bigint} stake */
function isQuorum(status, stake) {
  return 3n * stake >= 2n * BigInt(status.total_stake);
}

/** @param {Peer[]} peers */
function sumUnreachableStake(peers) {
  return peers.reduce((sum, peer) => (peer.is_reachable ? sum : sum + BigInt(peer.stake)), 0n);
}

/**
 * The stake that counts toward the quorum. Without a reachable quorum no node is live, so the
 * reachable stake is the informative figure then.
 * @param {Snapshot} snapshot
 */
export function measureParticipation({ status, peers }) {
  const reachableStake = BigInt(status.total_stake) - sumUnreachableStake(peers);
  const hasQuorum = isQuorum(status, BigInt(status.live_stake));
  return isQuorum(status, reachableStake)
    ? { stake: status.live_stake, state: "live", hasQuorum }
    : { stake: `${reachableStake}`, state: "reachable", hasQuorum: false };
}

/** @param {string} label @param {Peer[]} peers */
function listPeers(label, peers) {
  const names = peers.filter((peer) => peer.stake !== "0").map((peer) => peer.name);
  if (names.length === 0) return "";
  const omitted = names.splice(MAX_NAMED_PEERS);
  return ` ${label}: ${names.join(", ")}${omitted.length ? ` and ${omitted.length} more` : ""}.`;
}

/** @param {Snapshot} snapshot */
function describeParticipation(snapshot) {
  const { stake, state } = measureParticipation(snapshot);
  const unreachable = snapshot.peers.filter((peer) => !peer.is_reachable);
  const inactive = snapshot.peers.filter((peer) => peer.is_reachable && !peer.is_live);
  return (
    `${formatStakeShare(snapshot.status, stake)} of stake is ${state}; ` +
    `finality needs 66.7%.${listPeers("Unreachable", unreachable)}` +
    (state === "live" ? listPeers("Reachable but not voting", inactive) : "")
  );
}

/** @param {Snapshot} snapshot @returns {Diagnosis | null} */
function diagnoseNode(snapshot) {
  const { status } = snapshot;
  if (status.time_ms < status.genesis_time_ms) {
    const detail = `Slot 0 starts in ${formatCount((status.genesis_time_ms - status.time_ms) / 1000)} s.`;
    return { severity: "warning", title: "Waiting for genesis", detail };
  }
  if (status.retirement) {
    const detail = status.retirement.may_stop
      ? "It has handed over its blocks and payments, and may be stopped."
      : "Keep it running until it has handed over its blocks and payments.";
    return { severity: "warning", title: "A change has removed this node", detail };
  }
  const title = REPORTED_CAUSE_TITLES[status.diagnosis?.code ?? ""];
  if (title) return { severity: "critical", title, detail: "" };
  if (status.signing_blocker === "clock_skew" || status.diagnosis?.code === "clock_skew") {
    const direction = status.clock_offset_ms > 0 ? "ahead of" : "behind";
    const offset = `${formatCount(Math.abs(status.clock_offset_ms))} ms ${direction}`;
    const effect = status.signing_blocker === "clock_skew" ? ", so the node signs nothing" : "";
    const detail = `It is ${offset} its peers' median${effect}. Check NTP.`;
    return { severity: "critical", title: "This node's clock is wrong", detail };
  }
  if (status.signing_blocker === "data_loss" || status.diagnosis?.code === "data_loss") {
    const detail = "The chain halts, because continuing could reverse finalized payments.";
    return { severity: "critical", title: "Too many nodes have an empty or restored disk", detail };
  }
  if (status.sync_state === "recovering") {
    const detail = `It waits for two thirds of stake to answer. ${describeParticipation(snapshot)}`;
    return { severity: "warning", title: "This node is recovering after a start", detail };
  }
  if (status.sync_state !== "ready" && measureParticipation(snapshot).hasQuorum) {
    const progress = status.sync_progress;
    const detail = progress
      ? `Stage "${progress.stage}": ${progress.completed_count} of ${progress.total_count}.`
      : "It answers data requests once it has finalized a new checkpoint.";
    return { severity: "warning", title: "This node is syncing", detail };
  }
  return null;
}

/** The first step that failed in the last slot although a quorum is live. @param {Snapshot} snapshot */
function findFailedStep({ status, slots, peers }) {
  const record = slots.findLast(({ slot }) => slot < status.current_slot);
  const recentSlot = status.current_slot - MAX_LAG_SLOTS;
  if (peers.some((peer) => peer.is_live && getFinalizedSlot(peer) >= recentSlot)) {
    return "this node is behind its peers";
  }
  if (status.signing_blocker === "no_validators") return "this observer receives no finality proof";
  if (record?.justified_ms != null) return "checkpoints are justified but not confirmed";
  if (record?.voted_ms != null) return "votes do not reach a certificate";
  return record?.proposer == null ? "no block is proposed" : "this node does not vote";
}

/** @param {Snapshot} snapshot @returns {Diagnosis | null} */
function diagnoseStall(snapshot) {
  const { status } = snapshot;
  const clockLag = status.current_slot - status.finalized.checkpoint_slot;
  const { hasQuorum, state } = measureParticipation(snapshot);
  if (hasQuorum && clockLag <= MAX_LAG_SLOTS) return null;
  if (isQuorum(status, sumUnreachableStake(snapshot.peers))) {
    const outlook =
      "The nodes that it cannot reach have a quorum, and finalize unless they are down.";
    const detail = `${outlook} ${describeParticipation(snapshot)}`;
    return { severity: "critical", title: "This node is cut off", detail };
  }
  const cause = hasQuorum ? findFailedStep(snapshot) : `no quorum is ${state}`;
  return {
    severity: "critical",
    title: `Finality is stalled: ${cause}`,
    detail: describeParticipation(snapshot),
  };
}

/** Empty unless an uplink changes the plan. @param {Snapshot} snapshot */
function describeUplinks({ status: { uplink }, peers }) {
  const typicalRate = uplink.typical_mbit_s ? ` of ${uplink.typical_mbit_s} Mbit/s` : "";
  const shedding =
    uplink.shedding === "none"
      ? ""
      : ` Aggregation is shed for uplinks${typicalRate}: ${formatIdentifier(uplink.shedding)}.`;
  const ownLink = uplink.is_slow ? ` This node uploads ${uplink.measured_mbit_s} Mbit/s.` : "";
  const slowPeers = peers.filter((peer) => peer.has_slow_uplink);
  return shedding + ownLink + listPeers("Spared merges and relays", slowPeers);
}

/** @param {Snapshot} snapshot @returns {Diagnosis} */
function diagnoseProgress(snapshot) {
  const { status, slots, peers, aggregation } = snapshot;
  const ownProver = isSlowProver(aggregation)
    ? ` This node's proofs take ${aggregation.job_time_percent}% of the modelled time. Check its CPU.`
    : "";
  const slowProvers =
    ownProver + listPeers("Proving at half speed or less", peers.filter(isSlowProver));
  const slowUplinks = describeUplinks(snapshot);
  if (status.live_stake !== status.total_stake) {
    return {
      severity: "warning",
      title: "Finalizing with reduced stake",
      detail: describeParticipation(snapshot) + slowProvers + slowUplinks,
    };
  }
  if (status.sync_progress?.stage === "backfill") {
    const { completed_count, total_count } = status.sync_progress;
    const detail = `${formatCount(completed_count)} of ${formatCount(total_count)}. Replace no other node's disk until it has ended.`;
    return { severity: "warning", title: "Finalizing, and fetching older history", detail };
  }
  const record = slots.findLast((candidate) => candidate.finalized_ms !== null);
  const detail = record?.justified_on
    ? `Slot ${formatCount(record.slot)} was justified on ${formatIdentifier(record.justified_on)} ` +
      `and finalized ${formatCount(record.finalized_ms ?? 0)} ms after its start.`
    : "";
  const title = `Finalizing with slow ${slowProvers ? "provers" : "uplinks"}`;
  return slowProvers || slowUplinks
    ? { severity: "warning", title, detail: detail + slowProvers + slowUplinks }
    : { severity: "healthy", title: "Finalizing normally", detail };
}

/** A follower sees no votes and no peers. @param {NodeStatus} status @returns {Diagnosis} */
function diagnoseFollower({ diagnosis, sync_progress }) {
  if (diagnosis) return { severity: "critical", title: "This follower is not current", detail: "" };
  return sync_progress?.stage === "backfill"
    ? { severity: "warning", title: "Following, and fetching older history", detail: "" }
    : { severity: "healthy", title: "Following normally", detail: "" };
}

/** @param {Snapshot} snapshot */
export function diagnoseFinality(snapshot) {
  const diagnosis = snapshot.status.is_follower
    ? diagnoseFollower(snapshot.status)
    : (diagnoseNode(snapshot) ?? diagnoseStall(snapshot) ?? diagnoseProgress(snapshot));
  const message = snapshot.status.diagnosis?.message;
  return message
    ? { ...diagnosis, detail: `${diagnosis.detail} The node reports: ${message}.` }
    : diagnosis;
}
