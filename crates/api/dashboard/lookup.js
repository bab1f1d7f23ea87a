// The look-up form: a payment by id, an account by key or address, or a block by height.

import { createHtml, findElement, formatCount, formatIdentifier } from "./dom.js";

/** @typedef {{elements: Element[], isFinal: boolean}} LookupResult */

const POLL_PERIOD_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_EXPIRY_SLOTS = 150;
/** The fields whose value is itself a query. */
const LINKED_FIELDS = ["sender", "recipient", "height"];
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

/** @param {Record<string, string | number | undefined>} fields */
function createFieldList(fields) {
  const rows = Object.entries(fields).flatMap(([field, value]) => {
    if (value === undefined) return [];
    const content = LINKED_FIELDS.includes(field)
      ? createHtml("button", { type: "button", class: "link" }, `${value}`)
      : `${value}`;
    return [createHtml("dt", {}, formatIdentifier(field)), createHtml("dd", {}, content)];
  });
  return createHtml("dl", {}, ...rows);
}

/** @param {string} amount A decimal integer, which may exceed 2^53. */
function formatAmount(amount) {
  return BigInt(amount).toLocaleString("en-US");
}

/** @param {string} height @returns {Promise<LookupResult>} */
async function describeBlock(height) {
  const path = `v1/blocks/${height}`;
  const block = await fetchJson(`${path}?payments=false`);
  const { slot, root, parent_root } = block;
  const [proposer, payments] = [`node ${block.proposer}`, formatCount(block.payment_count)];
  const elements = [
    createHeadline("healthy", `Finalized block at height ${formatCount(block.height)}`),
    createFieldList({ slot, proposer, payments, root, parent_root }),
    createHtml("a", { href: path, download: `block-${block.height}.json` }, "Download the block"),
  ];
  return { elements, isFinal: true };
}

/** @param {{balance: string, height: number}} account @returns {LookupResult} */
function describeAccount({ balance, height }) {
  const fields = createFieldList({ balance: formatAmount(balance), height });
  return { elements: [createHeadline("healthy", "Account"), fields], isFinal: false };
}

/** @param {PaymentStatus} status Of a payment in a finalized block. @returns {Promise<LookupResult>} */
async function describeIncludedPayment({ id, status, reason, slot, height, block_root }) {
  const path = `v1/payments/${id}/receipt`;
  const { payment } = await fetchJson(path);
  const { sender, recipient, reference } = payment;
  const amount = formatAmount(payment.amount);
  const elements = [
    status === "finalized"
      ? createHeadline("healthy", "finalized: the money moved")
      : createHeadline("critical", "declined: finalized without effect"),
    createFieldList({ reason, sender, recipient, amount, reference, slot, height, block_root }),
    createHtml("a", { href: path, download: `receipt-${id}.json` }, "Download the receipt"),
  ];
  return { elements, isFinal: true };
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
    createHtml("p", { class: "note" }, note),
  ];
  return { elements, isFinal: false };
}

/**
 * An empty account's key cannot be distinguished from an id with a mistyped expiry slot.
 * @param {{balance: string, height: number}} account @returns {LookupResult}
 */
function describeUnknownHex({ balance, height }) {
  const elements = [
    createHeadline("warning", "No payment with this id was found"),
    createHtml("p", { class: "note" }, "Check the id. If it is the key of an account:"),
    createHeadline("inactive", "Account"),
    createFieldList({ balance, height }),
  ];
  return { elements, isFinal: false };
}

/** @param {string} query @returns {Promise<LookupResult>} */
async function resolveQuery(query) {
  if (/^\d[\d,]{0,25}$/.test(query)) return describeBlock(query.replaceAll(",", ""));
  const segment = encodeURIComponent(query);
  const fetchAccount = () => fetchJson(`v1/accounts/${segment}`);
  if (/^slotfin1/i.test(query)) return describeAccount(await fetchAccount());
  // Payment ids and account keys both have 64 hex digits.
  const payment = await fetchJson(`v1/payments/${segment}`);
  if ("height" in payment) return describeIncludedPayment(payment);
  if (payment.status === "pending") {
    const text = "pending: held by this node or in an unfinalized block";
    return { elements: [createHeadline("warning", text)], isFinal: false };
  }
  // An id starts with its expiry slot. Hardly any key starts with a slot that a payment can have.
  const [account, status] = await Promise.all([fetchAccount(), fetchJson("v1/status")]);
  const isPossibleId = payment.expiry_slot <= status.current_slot + MAX_EXPIRY_SLOTS;
  if (account.balance !== "0") return describeAccount(account);
  return isPossibleId ? describeMissingPayment(payment) : describeUnknownHex(account);
}

/** @param {Error} error @returns {LookupResult} */
function describeError(error) {
  const message =
    error.name === "TimeoutError"
      ? `The node did not answer within ${REQUEST_TIMEOUT_MS / 1000} s`
      : error.message;
  const isFinal = PERMANENT_ERROR_CODES.includes(`${error.cause}`);
  const notes = isFinal
    ? []
    : [createHtml("p", { class: "note" }, "The look-up is being retried.")];
  return { elements: [createHeadline("critical", message), ...notes], isFinal };
}

export function attachLookupForm() {
  const input = /** @type {HTMLInputElement} */ (findElement("#lookup-query"));
  const output = findElement("#lookup-result");

  /** Polls until the result is final, or until another query detaches `container`. */
  async function pollQuery() {
    const query = input.value.trim();
    if (query === "") return;
    const container = createHtml("div", {}, createHtml("p", { class: "note" }, "Looking up…"));
    output.replaceChildren(container);
    while (container.isConnected) {
      const { elements, isFinal } = await resolveQuery(query).catch(describeError);
      // Replacing equal content would clear the selection and repeat a screen reader's output.
      const isUnchanged = container.isEqualNode(createHtml("div", {}, ...elements));
      if (!isUnchanged) container.replaceChildren(...elements);
      if (isFinal) return;
      await new Promise((resolve) => setTimeout(resolve, POLL_PERIOD_MS));
    }
  }

  input.addEventListener("input", () => output.replaceChildren());
  output.addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement)) return;
    input.value = target.textContent ?? "";
    pollQuery();
  });
  findElement("#lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    pollQuery();
  });
}
