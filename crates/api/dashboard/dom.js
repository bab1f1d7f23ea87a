// Builds elements and formats numbers. Strings always become text nodes, never markup.

/** @typedef {Record<string, string | number>} Attributes */

/** @param {string} selector */
export function findElement(selector) {
  const element = document.querySelector(selector);
  if (!element) throw new Error(`no element matches selector ${selector}`);
  return /** @type {HTMLElement} */ (element);
}

/** @param {string} namespace */
function createFactory(namespace) {
  /** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => Element} */
  return (tag, attributes, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
    element.append(...children);
    return element;
  };
}

export const createHtml = createFactory("http://www.w3.org/1999/xhtml");
export const createSvg = createFactory("http://www.w3.org/2000/svg");

/** @param {number} value */
export function formatCount(value) {
  return Math.round(value).toLocaleString("en-US");
}

/** @param {NodeStatus} status @param {string} stake */
export function formatStakeShare(status, stake) {
  return `${((100 * Number(stake)) / Number(status.total_stake)).toFixed(1)}%`;
}

/** @param {string} identifier A name in snake case. */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/** @param {string} amount A decimal integer, which may exceed 2^53. */
export function formatAmount(amount) {
  return BigInt(amount).toLocaleString("en-US");
}
