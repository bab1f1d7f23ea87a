// Asks other nodes once an answer is overdue by the slot clock. A node that is cut off or paused
// gives no error, so only the clock can tell it from one that has nothing to report yet.

import { sleep } from "./cancellation.js";
import type { Node } from "./node.js";
import { chooseNode, type NodePool } from "./node-pool.js";

/**
 * Resolves once the block of `slot`, or of the next slot if that is earlier, should have been
 * finalized: five eighths into that slot, and one hedge interval from now at the earliest.
 */
export async function waitUntilOverdue(
  pool: NodePool,
  slot: number,
  signal: AbortSignal,
): Promise<void> {
  const startMs = performance.now();
  while (!pool.lastStatus)
    await pool.fetchAnyStatus(signal).catch(() => sleep(pool.options.retryDelayMs, signal));
  const { status, timeMs } = pool.lastStatus;
  const genesisMs =
    timeMs - Math.max(0, status.time_ms - status.clock_offset_ms - status.genesis_time_ms);
  const nextSlot = Math.floor(Math.max(0, startMs - genesisMs) / pool.slotDurationMs) + 1;
  const dueMs = genesisMs + (Math.min(slot, nextSlot) + 5 / 8) * pool.slotDurationMs;
  await sleep(Math.max(dueMs, startMs + pool.hedgeIntervalMs) - performance.now(), signal);
}

/**
 * Calls `sendRequest` for each node but the awaited one in turn, within the budget, until one gives
 * a value, and resolves to it with that node. `intervalMs` is the time until the next call. Abort
 * `signal` afterwards.
 */
export function pollOtherNodes<T>(
  pool: NodePool,
  getAwaitedNode: () => Node,
  sendRequest: (node: Node, intervalMs: number) => Promise<T | undefined>,
  signal: AbortSignal,
): Promise<[Node, T]> {
  const sendRequests = async (resolve: (answer: [Node, T]) => void) => {
    let intervalMs = pool.hedgeIntervalMs;
    for (let previousNode = getAwaitedNode(); ;) {
      const [awaitedNode, durationMs] = [getAwaitedNode(), intervalMs];
      const node = chooseNode(
        pool.listNodesAfter(previousNode).filter((node) => node !== awaitedNode),
      );
      if (!node) return;
      const pollNode = () =>
        pool
          .runOnCheckedNode(node, () => sendRequest(node, durationMs), signal)
          .then(
            (value) => {
              if (value === undefined) return;
              awaitedNode.backoff.recordFailure();
              resolve([node, value]);
            },
            (error) => signal.aborted || pool.recordFailure(node, error),
          );
      if (pool.hedgeBudget.sendHedge(awaitedNode, node, pollNode)) previousNode = node;
      await sleep(intervalMs, signal);
      intervalMs = Math.min(intervalMs * 1.25, pool.slotDurationMs);
    }
  };
  return new Promise((resolve, reject) => sendRequests(resolve).catch(reject));
}
