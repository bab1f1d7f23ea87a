// The current validator set, and what the last and the pending change do to each node.

import { formatAddress } from "./address.js";
import { createHtml, findElement, formatCount } from "./dom.js";

/** A set of 1,000 nodes is 250 KB, and changes rarely. */
const POLL_PERIOD_MS = 4000;

/** @type {CompletedChange | null} */
let lastChange = null;

/** Whether the node had to vote in `slot`. @param {NodeStatus} status @param {number} slot */
export function isVoterInSlot({ node_index, signing_blocker }, slot) {
  if (node_index === null || signing_blocker === "no_validators") return false;
  if (!lastChange || slot > lastChange.slot) return true;
  return lastChange.previous_set.nodes.some(({ node }) => node === node_index);
}

/** @param {SetSummary} set */
function describeSet({ epoch, validator_count, nodes }) {
  return `epoch ${epoch}: ${formatCount(validator_count)} validators on ${formatCount(nodes.length)} nodes`;
}

/** @param {Member} member @param {SetSummary} set */
function describeWeight(member, set) {
  const percent = (100 * Number(member.stake)) / Number(set.total_stake);
  return `${percent.toFixed(1)}%, ${formatCount(member.validator_count)} validators`;
}

/**
 * @param {Member | undefined} member @param {Member | undefined} next
 * @param {string[]} verbs For a node that leaves, joins, replaces keys, changes stake or stays.
 */
function selectVerb(member, next, [leave, join, rotate, reweight, stay]) {
  if (!next) return member ? leave : "";
  if (!member) return join;
  const hasNewKeys = member.identity !== next.identity || member.operator_key !== next.operator_key;
  if (hasNewKeys) return rotate;
  return member.stake === next.stake ? stay : reweight;
}

/** @param {SetSummary} set @param {SetSummary} nextSet */
function listNewParameters(set, nextSet) {
  return Object.entries(nextSet.parameters)
    .filter(([name, value]) => set.parameters[name] !== value)
    .map(
      ([name, value]) =>
        `, ${name} ${typeof value === "string" ? formatAddress(value) : formatCount(value)}`,
    )
    .join("");
}

/** @param {Validators} validators */
function describeChanges({ current_set: current, pending_change: pending, last_change: last }) {
  const completed = last
    ? `${listNewParameters(last.previous_set, current)}, since change ${last.id.slice(0, 10)} ` +
      `took effect at height ${formatCount(last.height)} in slot ${formatCount(last.slot)}`
    : "";
  const state = pending?.is_accepted ? "is accepted and awaits its block" : "awaits acceptances";
  const next = pending
    ? `Change ${pending.id.slice(0, 10)} ${state} until slot ${formatCount(pending.expiry_slot)}. ` +
      `It leads to ${describeSet(pending.next_set)}${listNewParameters(current, pending.next_set)}.`
    : "No change is pending.";
  return `Now ${describeSet(current)}${completed}. ${next}`;
}

/** @param {string} tag @param {(string | null)[]} texts A null is a column that is not shown. */
function createRow(tag, texts) {
  const cells = texts.flatMap((text) => (text === null ? [] : [createHtml(tag, {}, text)]));
  return createHtml("tr", {}, ...cells);
}

/** @param {Validators} validators */
function renderValidators(validators) {
  const { current_set: current, pending_change: pending, last_change: last } = validators;
  lastChange = last;
  findElement("#validator-summary").textContent = describeChanges(validators);
  const sets = [last?.previous_set, current, pending?.next_set].map(
    (set) => new Map(set?.nodes.map((member) => [member.node, member])),
  );
  const members = [...new Map(sets.flatMap((set) => [...set])).values()];
  members.sort((left, right) => left.node - right.node);
  const rows = members.map(({ node, name }) => {
    const [previous, member, next] = sets.map((set) => set.get(node));
    const nextWeight = pending && next ? `: ${describeWeight(next, pending.next_set)}` : "";
    return createRow("td", [
      `${node}`,
      name,
      member ? describeWeight(member, current) : "",
      last
        ? selectVerb(previous, member, [
            "left",
            "joined",
            "replaced keys",
            "changed stake",
            "stayed",
          ])
        : null,
      pending
        ? selectVerb(member, next, ["leaves", "joins", "replaces keys", "changes stake", "stays"]) +
          nextWeight
        : null,
    ]);
  });
  const headings = [last ? "Last change" : null, pending ? "After the change" : null];
  const heading = createRow("th", ["Index", "Name", "Stake", ...headings]);
  findElement("#validators").replaceChildren(heading, ...rows);
}

export async function pollValidators() {
  const body = await fetch("v1/validators", { signal: AbortSignal.timeout(POLL_PERIOD_MS) })
    .then((response) => (response.ok ? response.json() : null))
    // The banner reports a node that does not answer.
    .catch(() => null);
  setTimeout(pollValidators, POLL_PERIOD_MS);
  if (body) renderValidators(body);
}
