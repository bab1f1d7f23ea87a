// Limits hedged requests. If every node is late, or the client itself is, they only add load.

import type { Node } from "./node.js";

const CALLS_PER_HEDGE = 4;
/** So many are always allowed, which is more than a single call sends. */
const MIN_HEDGE_LIMIT = 16;

export class HedgeBudget {
  openCallCount = 0;
  #openHedgeCount = 0;

  /**
   * Calls `sendRequest` for a call that awaits `lateNode`, unless the budget is used up. Leaving a
   * failed node for a `target` that has not failed is always allowed.
   */
  sendHedge(lateNode: Node, target: Node, sendRequest: () => Promise<unknown>): boolean {
    const limit = Math.max(MIN_HEDGE_LIMIT, Math.floor(this.openCallCount / CALLS_PER_HEDGE));
    const isFailover = lateNode.backoff.hasFailed && !target.backoff.hasFailed;
    if (!isFailover && this.#openHedgeCount >= limit) return false;
    const release = () => this.#openHedgeCount--;
    this.#openHedgeCount++;
    sendRequest().then(release, release);
    return true;
  }
}
