// Asks other nodes once an answer is overdue by the slot clock. A node that is cut off or paused
// gives no error, so only the clock can tell it from one that has nothing to report yet.

import { sleep } from "./cancellation.js";
import type { Node } from "./node.js";
import type { NodePool } from "./node-pool.js";

/** The first hedged requests are this many to a slot. Their interval then grows to one slot. */
const HEDGES_PER_SLOT = 16;

/** The shortest time between two hedged requests of one call. */
export function getHedgeIntervalMs(pool: NodePool): number {
  return pool.slotDurationMs / HEDGES_PER_SLOT;
}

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
  await sleep(Math.max(dueMs, startMs + getHedgeIntervalMs(pool)) - performance.now(), signal);
}

/**
 * Calls `sendRequest` for each node but the awaited one in turn, until one gives a value, and resolves
 * to it with that node. `intervalMs` is the time until the next call. Abort `signal` afterwards.
 */
export function pollOtherNodes<T>(
  pool: NodePool,
  getAwaitedNode: () => Node,
  sendRequest: (node: Node, intervalMs: number) => Promise<T | undefined>,
  signal: AbortSignal,
): Promise<[Node, T]> {
  const sendRequests = async (resolve: (answer: [Node, T]) => void) => {
    let intervalMs = getHedgeIntervalMs(pool);
    for (let previousNode = getAwaitedNode(); ;) {
      const node = pool.listNodesAfter(previousNode).find((node) => node !== getAwaitedNode());
      if (!node) return;
      const durationMs = intervalMs;
      previousNode = node;
      pool
        .runOnCheckedNode(node, () => sendRequest(node, durationMs), signal)
        .then(
          (value) => value === undefined || resolve([node, value]),
          (error) => signal.aborted || pool.recordFailure(node, error),
        );
      await sleep(intervalMs, signal);
      intervalMs = Math.min(intervalMs * 1.25, pool.slotDurationMs);
    }
  };
  return new Promise((resolve, reject) => sendRequests(resolve).catch(reject));
}
