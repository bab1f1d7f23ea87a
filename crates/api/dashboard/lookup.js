// Resolves a look-up: a payment or transaction by id, an account by key or address, a lane by
// `ADDRESS/LANE`, or a block by height.

import { formatAddress } from "./address.js";
import { createHtml, formatAmount, formatCount, formatIdentifier } from "./dom.js";

/** @typedef {{elements: Element[], isFinal: boolean}} LookupResult */

const REQUEST_TIMEOUT_MS = 5000;
const MAX_EXPIRY_SLOTS = 150;
const RECENT_PAYMENT_COUNT = 10;
/** The error codes that a repeated request would get again. */
const PERMANENT_ERROR_CODES = ["malformed", "pruned"];

/** @param {string} path @throws {Error} An API error has its code as `cause`. */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  const message = error?.message ?? `GET /${path} returned status ${response.status}`;
  throw new Error(message, { cause: error?.code });
}

/** @param {Severity} severity @param {string} text */
function createHeadline(severity, text) {
  return createHtml("p", { "data-severity": severity }, text);
}

/** @param {string} text */
function createNote(text) {
  return createHtml("p", { class: "note" }, text);
}

/** @param {string} query */
export function formatQueryUrl(query) {
  return `#${new URLSearchParams({ lookup: query })}`;
}

export function readQueryFromUrl() {
  return new URLSearchParams(location.hash.slice(1)).get("lookup")?.trim() ?? "";
}

/** @param {string | number} query @param {string} text */
function createQueryLink(query, text = `${query}`) {
  return createHtml("a", { href: formatQueryUrl(`${query}`) }, text);
}

/** Unlike a hex key, an address cannot be taken for a payment id. @param {string} key */
function createAccountField(key) {
  return createHtml("span", {}, createQueryLink(formatAddress(key)), createNote(key));
}

/** @param {SignerSet} set */
function createSignerField({ keys, threshold }) {
  return createHtml(
    "span",
    {},
    `${threshold} of ${keys.length}`,
    ...keys.map(formatAddress).map(createNote),
  );
}

/** @param {Record<string, Element | string | number | undefined>} fields */
function createFieldList(fields) {
  const rows = Object.entries(fields).flatMap(([field, value]) => {
    if (value === undefined) return [];
    const content = value instanceof Element ? value : `${value}`;
    return [createHtml("dt", {}, formatIdentifier(field)), createHtml("dd", {}, content)];
  });
  return createHtml("dl", {}, ...rows);
}

/** @param {number} timeMs */
function formatTime(timeMs) {
  return `${new Date(timeMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/** The start of `slot`, as in a statement. @param {number} slot */
async function fetchSlotTime(slot) {
  const status = await fetchJson("v1/status");
  return formatTime(status.genesis_time_ms + slot * status.slot_duration_ms);
}

/** @param {string} height @returns {Promise<LookupResult>} */
async function describeBlock(height) {
  const path = `v1/blocks/${height}`;
  const block = await fetchJson(`${path}?payments=false`);
  const { slot, root, parent_root } = block;
  const time = await fetchSlotTime(slot);
  const [proposer, payments] = [`node ${block.proposer}`, formatCount(block.payment_count)];
  const elements = [
    createHeadline("healthy", `Finalized block at height ${formatCount(block.height)}`),
    createFieldList({ time, slot, proposer, payments, root, parent_root }),
    createHtml("a", { href: path, download: `block-${block.height}.json` }, "Download the block"),
  ];
  return { elements, isFinal: true };
}

/** @param {StatementEntry} entry */
function createStatementRow(entry) {
  const { id, direction, sender, recipient, amount, status, time_ms, kind } = entry;
  const isCredit = direction === "credit";
  const address = formatAddress(isCredit ? sender : recipient);
  const sign = status === "finalized" ? { credit: "+", debit: "−", both: "" }[direction] : "";
  const party = [isCredit ? "from " : "to ", createQueryLink(address, `${address.slice(0, 16)}…`)];
  const cells = [
    [createQueryLink(id, formatTime(time_ms))],
    kind === "mint" || kind === "burn" ? [kind] : [kind === "seize" ? "seize " : "", ...party],
    [sign + formatAmount(amount)],
    [status],
  ];
  return createHtml("tr", {}, ...cells.map((content) => createHtml("td", {}, ...content)));
}

/** @param {StatementEntry[] | Error} payments Newest first. */
function describeStatement(payments) {
  if (payments instanceof Error) {
    return createNote(
      payments.cause === "not_indexed"
        ? "This node keeps no account index. For the account's payments, open this page on an " +
            "observer, or on a node with api.account_index = true."
        : `The account's payments are unavailable: ${payments.message}`,
    );
  }
  if (payments.length === 0) return createNote("The account has no payments.");
  const caption = createHtml("caption", { class: "note" }, "Recent payments, newest first");
  return createHtml("table", { id: "statement" }, caption, ...payments.map(createStatementRow));
}

/** @param {string} address @returns {Promise<Account>} */
async function fetchAccount(address) {
  const path = `v1/accounts/${encodeURIComponent(address)}`;
  const statement = fetchJson(`${path}/payments?order=desc&limit=${RECENT_PAYMENT_COUNT}`).then(
    (page) => page.payments,
    (error) => error,
  );
  return { ...(await fetchJson(path)), address, payments: await statement };
}

/** @param {Account} account @param {Severity} severity @returns {LookupResult} */
function describeAccount(account, severity = "healthy") {
  const { address, balance, height, is_frozen, signers, payments } = account;
  const fields = {
    balance: formatAmount(balance),
    address,
    signers: signers ? createSignerField(signers) : undefined,
    height: createQueryLink(height),
  };
  const headline = is_frozen
    ? createHeadline("critical", "Frozen account: it neither sends nor receives")
    : createHeadline(severity, "Account");
  const elements = [headline, createFieldList(fields), describeStatement(payments)];
  return { elements, isFinal: false };
}

/** @param {string} address @param {string} lane @returns {Promise<LookupResult>} */
async function describeLane(address, lane) {
  const path = `v1/accounts/${encodeURIComponent(address)}/lanes/${encodeURIComponent(lane)}`;
  const { count, digest, last_transaction_id: id, height } = await fetchJson(path);
  const fields = {
    applied_operations: formatCount(count),
    account: createQueryLink(address),
    digest,
    last_transaction: id ? createQueryLink(id) : undefined,
    height: createQueryLink(height),
  };
  const headline = id
    ? createHeadline("healthy", "Lane")
    : createHeadline("inactive", "Unused lane");
  return { elements: [headline, createFieldList(fields)], isFinal: false };
}

/** @param {Operation} operation */
function createOperationItem({ type, amount, recipient, account, is_frozen, keys, threshold }) {
  const [name, key] = [
    type === "set_frozen" ? (is_frozen ? "freeze" : "unfreeze") : type,
    recipient ?? account,
  ];
  return createHtml(
    "li",
    {},
    `${formatIdentifier(name)} ${amount ? `${formatAmount(amount)} ` : ""}`,
    key ? createQueryLink(formatAddress(key)) : "",
    keys && threshold ? createSignerField({ keys, threshold }) : "",
  );
}

/** @param {Transaction} transaction */
function listTransactionFields({ sender, lane, lane_count, operations }) {
  const laneLink = createQueryLink(`${formatAddress(sender)}/${lane}`, `${lane} at ${lane_count}`);
  return {
    sender: createAccountField(sender),
    lane: /^0+$/.test(lane) ? undefined : laneLink,
    operations: createHtml("ol", { start: "0" }, ...operations.map(createOperationItem)),
  };
}

/** @param {PaymentDetails} payment */
function listPaymentFields({ kind, transaction_id, sender, recipient, amount, reference }) {
  return {
    kind,
    transaction: transaction_id && createQueryLink(transaction_id),
    sender: kind === "mint" ? undefined : createAccountField(sender),
    recipient: kind === "burn" ? undefined : createAccountField(recipient),
    amount: formatAmount(amount),
    reference,
  };
}

/** @param {PaymentStatus & {slot: number, height: number}} answer Of an id in a finalized block. @returns {Promise<LookupResult>} */
async function describeIncludedPayment(answer) {
  const { id, status, decline_code, operation_index, slot, height, block_root, payment } = answer;
  const path = `v1/payments/${id}/receipt`;
  const [{ transaction }, time] = await Promise.all([
    payment ? { transaction: undefined } : fetchJson(path),
    fetchSlotTime(slot),
  ]);
  const elements = [
    status === "finalized"
      ? createHeadline(
          "healthy",
          `finalized: ${payment ? "the money moved" : "every operation applied"}`,
        )
      : createHeadline("critical", "declined: finalized without effect"),
    createFieldList({
      reason: decline_code,
      declined_operation: operation_index,
      time,
      ...(payment && listPaymentFields(payment)),
      ...(transaction && listTransactionFields(transaction)),
      slot,
      height: createQueryLink(height),
      block_root,
    }),
    createHtml("a", { href: path, download: `receipt-${id}.json` }, "Download the receipt"),
  ];
  return { elements, isFinal: true };
}

/** @returns {LookupResult} */
function describeUndecidedPayment() {
  const note =
    "This node is not finalizing, and its finalized blocks do not have the payment. It may still " +
    "be finalized, or already is at other nodes. Release nothing, and do not pay again.";
  return { elements: [createHeadline("warning", "Undecided"), createNote(note)], isFinal: false };
}

/**
 * A node cannot distinguish a mistyped id from that of a payment that was never included.
 * @param {PaymentStatus} status @returns {LookupResult}
 */
function describeMissingPayment({ status, expiry_slot }) {
  const outlook =
    status === "expired"
      ? `the payment expired after slot ${formatCount(expiry_slot)} and moved no money`
      : `the payment can still be included until slot ${formatCount(expiry_slot)}`;
  const note = `Check the id. If it is correct, ${outlook}.`;
  const elements = [
    createHeadline("warning", "No payment with this id was found"),
    createNote(note),
  ];
  return { elements, isFinal: false };
}

/**
 * An unused account's key cannot be distinguished from an id with a mistyped expiry slot.
 * @param {Account} account @returns {LookupResult}
 */
function describeUnknownHex(account) {
  const elements = [
    createHeadline("warning", "No payment with this id was found"),
    createNote("Check the id. If it is the key of an account:"),
    ...describeAccount(account, "inactive").elements,
  ];
  return { elements, isFinal: false };
}

/** An id starts with its expiry slot. Hardly any key starts with a slot that a payment can have. @param {string} hex */
async function isPossibleId(hex) {
  const status = await fetchJson("v1/status");
  return Number.parseInt(hex.slice(0, 8), 16) <= status.current_slot + MAX_EXPIRY_SLOTS;
}

/** Payment ids and account keys both have 64 hex digits. @param {string} query @returns {Promise<LookupResult>} */
async function describeHex(query) {
  const hex = query.replace(/^0x/i, "");
  let payment;
  try {
    payment = await fetchJson(`v1/payments/${encodeURIComponent(query)}`);
  } catch (error) {
    const isStale = error instanceof Error && error.cause === "no_finality";
    if (isStale && (await isPossibleId(hex))) return describeUndecidedPayment();
    throw error;
  }
  if ("height" in payment) return describeIncludedPayment(payment);
  if (payment.status === "pending") {
    const text = "pending: held by this node or in an unfinalized block";
    return { elements: [createHeadline("warning", text)], isFinal: false };
  }
  const account = await fetchAccount(formatAddress(hex));
  const hasPayments = Array.isArray(account.payments) && account.payments.length > 0;
  if (account.balance !== "0" || account.is_frozen || account.signers || hasPayments)
    return describeAccount(account);
  return (await isPossibleId(hex)) ? describeMissingPayment(payment) : describeUnknownHex(account);
}

/** @param {Error} error @returns {LookupResult} */
function describeError(error) {
  const message =
    error.name === "TimeoutError"
      ? `The node did not answer within ${REQUEST_TIMEOUT_MS / 1000} s`
      : error.message;
  const isFinal = PERMANENT_ERROR_CODES.includes(`${error.cause}`);
  const notes = isFinal ? [] : [createNote("The look-up is being retried.")];
  return { elements: [createHeadline("critical", message), ...notes], isFinal };
}

/** @param {string} query @returns {Promise<LookupResult>} */
export async function resolveQuery(query) {
  try {
    if (/^\d[\d,]{0,25}$/.test(query)) return await describeBlock(query.replaceAll(",", ""));
    const [, address, lane] = query.match(/^(\w+)\/(\w+)$/) ?? [];
    if (lane) return await describeLane(address, lane);
    if (/^slotfin1/i.test(query)) return describeAccount(await fetchAccount(query.toLowerCase()));
    return await describeHex(query);
  } catch (error) {
    return describeError(/** @type {Error} */ (error));
  }
}
