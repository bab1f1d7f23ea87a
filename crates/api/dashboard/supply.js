// The sum of all balances, with links to the accounts that control it.

import { formatAddress } from "./address.js";
import { createHtml, findElement, formatAmount } from "./dom.js";
import { formatQueryUrl } from "./lookup.js";

/** @param {Snapshot} snapshot */
export function renderSupply({ supply }) {
  const line = findElement("#supply");
  if (supply === null) return line.replaceChildren("Supply: not current at this node");
  const roles = Object.entries({ issuer: supply.issuer, compliance: supply.compliance }).flatMap(
    ([role, key]) => [
      " · ",
      key ? createHtml("a", { href: formatQueryUrl(formatAddress(key)) }, role) : `no ${role}`,
    ],
  );
  line.replaceChildren(`Supply: ${formatAmount(supply.supply)}`, ...roles);
}
