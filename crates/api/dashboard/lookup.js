// The payment look-up form.

import { createHtml, findElement, formatIdentifier } from "./dom.js";

/** @type {Record<string, [Severity, string]>} */
const STATUS_MEANINGS = {
  finalized: ["healthy", "the money moved"],
  declined: ["critical", "finalized without effect"],
  expired: ["critical", "it was not included and never can be"],
  pending: ["warning", "held by this node or in an unfinalized block"],
  unknown: ["warning", "not held by this node and not yet expired"],
};
const DETAIL_FIELDS = ["reason", "slot", "height", "block_root", "expiry_slot"];

/** @param {string} id */
async function describePayment(id) {
  const path = `v1/payments/${encodeURIComponent(id)}`;
  const payment = await (await fetch(path)).json();
  if (payment.error) throw new Error(payment.error.message);
  const [severity, meaning] = STATUS_MEANINGS[payment.status];
  const details = DETAIL_FIELDS.filter((field) => field in payment).flatMap((field) => [
    createHtml("dt", {}, formatIdentifier(field)),
    createHtml("dd", {}, `${payment[field]}`),
  ]);
  const receiptLink = createHtml(
    "a",
    { href: `${path}/receipt`, download: `receipt-${payment.id}.json` },
    "Download the receipt",
  );
  return [
    createHtml("p", { "data-severity": severity }, `${payment.status}: ${meaning}`),
    createHtml("dl", {}, ...details),
    ...("height" in payment ? [receiptLink] : []),
  ];
}

export function attachLookupForm() {
  const input = /** @type {HTMLInputElement} */ (findElement("#payment-id"));
  const result = findElement("#lookup-result");
  input.addEventListener("input", () => result.replaceChildren());
  findElement("#lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const submittedValue = input.value;
    const elements = await describePayment(submittedValue.trim()).catch((error) => [
      createHtml("p", { "data-severity": "critical" }, error.message),
    ]);
    // A late response must not appear under another id.
    if (input.value === submittedValue) result.replaceChildren(...elements);
  });
}
