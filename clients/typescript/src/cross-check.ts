// Asks the other nodes about one node's answer, for a caller that has no genesis to verify it with.

import { Deadline, runInScope, sleep } from "./cancellation.js";
import type { Node } from "./node.js";
import { computeCurrentSlot, convertError, type NodePool } from "./node-pool.js";

/** The node that has answered, and another one. */
export const MIN_CONFIRMATION_COUNT = 2;
const MAX_CONCURRENT_NODES = 8;
/** A ready node finalizes the current slot well within this time, and any other one becomes stale. */
const MAX_NODE_DURATION_MS = 30_000;
const POLLS_PER_SLOT = 8;

type ResultCheck = (node: Node, signal: AbortSignal) => Promise<boolean>;

/** On this chain, `false` only once `node` has finalized the slot in which the question began. */
async function pollResult(
  pool: NodePool,
  node: Node,
  hasResult: ResultCheck,
  isChainCertain: boolean,
  parent: AbortSignal,
): Promise<boolean | undefined> {
  const deadline = new Deadline(parent, MAX_NODE_DURATION_MS);
  const { signal } = deadline;
  let firstSlot: number | undefined;
  try {
    for (;;) {
      const status = await pool.fetchCheckedStatus(node, signal);
      if (await hasResult(node, signal)) return true;
      if (status.sync_state !== "ready" || status.is_stale) return undefined;
      firstSlot ??= computeCurrentSlot(status);
      if (status.finalized.checkpoint_slot >= firstSlot) return false;
      await sleep(pool.slotDurationMs / POLLS_PER_SLOT, signal);
    }
  } catch (error) {
    parent.throwIfAborted();
    // Only the first node to answer has chosen the chain, so it could silence all others.
    const isOtherChain = convertError(node.url, error).code === "wrong_chain";
    return isOtherChain && !isChainCertain ? false : undefined;
  } finally {
    deadline.close();
  }
}

/**
 * The nodes that deny a finalized result, if fewer than two confirm it. A node that fails or lags denies
 * nothing, so one healthy node suffices. One of another chain denies every result, unless
 * `isChainCertain`.
 */
export async function findDenyingNodes(
  pool: NodePool,
  hasResult: ResultCheck,
  signal?: AbortSignal,
  isChainCertain = pool.isChainIdGiven,
): Promise<Node[]> {
  if (pool.nodes.length < MIN_CONFIRMATION_COUNT) return [];
  const queue = pool.nodes.values();
  let confirmationCount = 0;
  const denyingNodes: Node[] = [];
  return runInScope(
    signal,
    (signal) =>
      new Promise<Node[]>((resolve, reject) => {
        const pollFromQueue = async () => {
          for (const node of queue) {
            const answer = await pollResult(pool, node, hasResult, isChainCertain, signal);
            if (answer === false) denyingNodes.push(node);
            if (answer && ++confirmationCount === MIN_CONFIRMATION_COUNT) return resolve([]);
          }
        };
        const polls = Array.from({ length: MAX_CONCURRENT_NODES }, pollFromQueue);
        Promise.all(polls).then(() => resolve(denyingNodes), reject);
      }),
  );
}
