// The current validator set, and what a pending change does to each node.

import { createHtml, findElement, formatCount } from "./dom.js";

/** A set of 1,000 nodes is 250 KB, and changes rarely. */
const POLL_PERIOD_MS = 4000;

/** @param {SetSummary} set */
function describeSet({ epoch, validator_count, nodes }) {
  return `epoch ${epoch}: ${formatCount(validator_count)} validators on ${formatCount(nodes.length)} nodes`;
}

/** @param {Member} member @param {SetSummary} set */
function describeWeight(member, set) {
  const percent = (100 * Number(member.stake)) / Number(set.total_stake);
  return `${percent.toFixed(1)}%, ${formatCount(member.validator_count)} validators`;
}

/** @param {Member | undefined} member @param {Member | undefined} next @param {SetSummary} nextSet */
function describeUpdate(member, next, nextSet) {
  if (!next) return "leaves";
  const hasNewKeys =
    member?.identity !== next.identity || member.operator_key !== next.operator_key;
  const action = member ? (hasNewKeys ? "replaces keys" : "stays") : "joins";
  return `${action}: ${describeWeight(next, nextSet)}`;
}

/** @param {SetSummary} current @param {PendingChange} pending */
function describeChange(current, { id, expiry_slot, is_accepted, next_set }) {
  const parameters = Object.entries(next_set.parameters)
    .filter(([name, value]) => current.parameters[name] !== value)
    .map(([name, value]) => `, ${name} ${formatCount(value)}`);
  const state = is_accepted ? "is accepted and awaits its block" : "awaits acceptances";
  return (
    `Change ${id.slice(0, 10)} ${state} until slot ${formatCount(expiry_slot)}. ` +
    `It leads to ${describeSet(next_set)}${parameters.join("")}.`
  );
}

/** @param {string} tag @param {string[]} texts */
function createRow(tag, texts) {
  return createHtml("tr", {}, ...texts.map((text) => createHtml(tag, {}, text)));
}

/** @param {{current_set: SetSummary, pending_change: PendingChange | null}} response */
function renderValidators({ current_set: current, pending_change: pending }) {
  const change = pending ? describeChange(current, pending) : "No change is pending.";
  findElement("#validator-summary").textContent = `Now ${describeSet(current)}. ${change}`;
  const [members, nextMembers] = [current.nodes, pending?.next_set.nodes ?? []].map(
    (nodes) => new Map(nodes.map((member) => [member.node, member])),
  );
  const rows = [...new Map([...members, ...nextMembers]).values()].map(({ node, name }) => {
    const member = members.get(node);
    const update = pending ? [describeUpdate(member, nextMembers.get(node), pending.next_set)] : [];
    return createRow("td", [
      `${node}`,
      name,
      member ? describeWeight(member, current) : "",
      ...update,
    ]);
  });
  const headings = ["Index", "Name", "Stake", ...(pending ? ["After the change"] : [])];
  findElement("#validators").replaceChildren(createRow("th", headings), ...rows);
}

export async function pollValidators() {
  const body = await fetch("v1/validators", { signal: AbortSignal.timeout(POLL_PERIOD_MS) })
    .then((response) => (response.ok ? response.json() : null))
    // The banner reports a node that does not answer.
    .catch(() => null);
  setTimeout(pollValidators, POLL_PERIOD_MS);
  if (body) renderValidators(body);
}
