// The look-up form. The query is kept in the URL, so a result survives a reload and can be shared.

import { createHtml, findElement } from "./dom.js";
import { formatQueryUrl, readQueryFromUrl, resolveQuery } from "./lookup.js";

const POLL_PERIOD_MS = 1000;

export function attachLookupForm() {
  const input = /** @type {HTMLInputElement} */ (findElement("#lookup-query"));
  const output = findElement("#lookup-result");

  /** Polls until the result is final, or until another query detaches `container`. */
  async function pollQuery() {
    const query = readQueryFromUrl();
    input.value = query;
    if (query === "") return output.replaceChildren();
    const container = createHtml("div", {}, createHtml("p", { class: "note" }, "Looking up…"));
    const link = createHtml("a", { href: formatQueryUrl(query) }, "Link to this result");
    output.replaceChildren(container, link);
    for (let isFirst = true; container.isConnected; isFirst = false) {
      const { elements, isFinal } = await resolveQuery(query);
      // Replacing equal content would clear the selection and repeat a screen reader's output.
      const isUnchanged = container.isEqualNode(createHtml("div", {}, ...elements));
      if (!isUnchanged) container.replaceChildren(...elements);
      if (isFirst) container.scrollIntoView({ block: "nearest" });
      if (isFinal) return;
      await new Promise((resolve) => setTimeout(resolve, POLL_PERIOD_MS));
    }
  }

  input.addEventListener("input", () => output.replaceChildren());
  findElement("#lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const query = input.value.trim();
    if (query !== readQueryFromUrl()) history.pushState(null, "", formatQueryUrl(query));
    pollQuery();
  });
  window.addEventListener("hashchange", pollQuery);
  pollQuery();
}
