// Follows a recipient's payments block by block. Heights are the same on all nodes, so any node can
// continue where another one stopped, and each block must name the previous one as its parent.

import { Deadline, runInScope, sleep, subscribeToAbort } from "./cancellation.js";
import { readChunks } from "./endpoint.js";
import { ForkError } from "./errors.js";
import { parseBlocks } from "./events.js";
import { getHedgeIntervalMs, pollOtherNodes, waitUntilOverdue } from "./hedging.js";
import { normalizeKey } from "./hex.js";
import type { Node } from "./node.js";
import { computeCurrentSlot, isClockReliable, type NodePool } from "./node-pool.js";
import type { Block, Hex } from "./types.js";

/** No finalized block is further ahead of the clock of a node that follows the network. */
const CLOCK_MARGIN_SLOTS = 2;

/** A position in the finalized chain. Store it together with the effects of the blocks before it. */
export interface Cursor {
  /** The height of the next block. */
  fromHeight: number;
  /** The root of the last delivered block. Without it, the next block is taken on trust. */
  parentRoot?: Hex;
}

export function getCursorAfter(block: Block): Required<Cursor> {
  return { fromHeight: block.height + 1, parentRoot: block.root };
}

/** `attemptSignal` applies only until the stream is open. */
async function openStream(
  pool: NodePool,
  node: Node,
  path: string,
  signal?: AbortSignal,
  attemptSignal?: AbortSignal,
) {
  const status = await pool.fetchCheckedStatus(node, attemptSignal);
  const unsubscribe = subscribeToAbort(attemptSignal, () => deadline.close());
  const deadline = new Deadline(signal, pool.options.requestTimeoutMs);
  try {
    const response = await node.sendRequest(path, { signal: deadline.signal });
    return { node, status, deadline, response };
  } catch (error) {
    deadline.close();
    throw error;
  } finally {
    unsubscribe();
  }
}

/** From when the block of `slot` is overdue, looks for another node that has finalized `height`. */
async function searchBlock(
  pool: NodePool,
  followedNode: Node,
  height: number,
  slot: number,
  signal: AbortSignal,
): Promise<Node> {
  await waitUntilOverdue(pool, slot, signal);
  const checkNode = async (node: Node) => {
    const status = await pool.fetchCheckedStatus(node, signal);
    return status.sync_state === "ready" && status.finalized.height >= height ? status : undefined;
  };
  const [node] = await runInScope(signal, (signal) =>
    pollOtherNodes(pool, () => followedNode, checkNode, signal),
  );
  // The followed node may be only a few milliseconds behind.
  await sleep(getHedgeIntervalMs(pool), signal);
  return node;
}

export async function* followBlocks(
  pool: NodePool,
  recipient: Hex,
  start: Cursor,
  signal?: AbortSignal,
): AsyncGenerator<Block, never> {
  if (!Number.isSafeInteger(start.fromHeight) || start.fromHeight < 0)
    throw new RangeError(
      `fromHeight is "${start.fromHeight}" of type ${typeof start.fromHeight}, expected an integer number of at least 0`,
    );
  let cursor = {
    ...start,
    parentRoot: start.parentRoot && normalizeKey("parentRoot", start.parentRoot),
  };
  let previousNode: Node | undefined;
  /** A slot that is not before that of the cursor's parent block. */
  let maxParentSlot: number | undefined;
  for (;;) {
    const startMs = performance.now();
    const path = `/v1/events?from_height=${cursor.fromHeight}&recipient=${recipient}`;
    const { node, status, deadline, response } = await pool.tryNodes(
      (candidate, attemptSignal) => openStream(pool, candidate, path, signal, attemptSignal),
      signal,
      { previousNode },
    );
    previousNode = node;
    let [hasEventData, nextSlot] = [false, 0];
    // A large block may take long on a slow link. Keep-alive comments do not extend the deadline,
    // because a partitioned node sends them too.
    const extendDeadline = () => deadline.restartTimer(pool.stallTimeoutMs);
    try {
      if (isClockReliable(status))
        maxParentSlot ??= computeCurrentSlot(status) + CLOCK_MARGIN_SLOTS;
      const [tip, parentHeight] = [status.finalized, cursor.fromHeight - 1];
      if (cursor.parentRoot && tip.height < parentHeight && tip.slot >= (maxParentSlot ?? Infinity))
        throw new ForkError(node.url, parentHeight, cursor.parentRoot);
      extendDeadline();
      const blocks = parseBlocks(readChunks(response), () => {
        hasEventData = true;
        extendDeadline();
      });
      const switchNode = (holder: Node) => {
        if (hasEventData) return;
        [pool.preferredNode, previousNode] = [holder, undefined];
        deadline.close(new Error(`block ${cursor.fromHeight} is overdue, and another node has it`));
      };
      for (;;) {
        const { done, value: block } = await runInScope(deadline.signal, (signal) => {
          searchBlock(pool, node, cursor.fromHeight, nextSlot, signal).then(switchNode, () => {});
          return blocks.next();
        });
        if (done) break;
        [hasEventData, nextSlot] = [false, block.slot + 1];
        if (block.height !== cursor.fromHeight)
          throw new Error(`height is ${block.height}, expected ${cursor.fromHeight}`);
        if (cursor.parentRoot && block.parent_root !== cursor.parentRoot)
          throw new ForkError(node.url, block.height - 1, cursor.parentRoot);
        cursor = getCursorAfter(block);
        maxParentSlot = block.slot;
        deadline.stopTimer();
        yield block;
        signal?.throwIfAborted();
        extendDeadline();
      }
      throw new Error("the event stream ended");
    } catch (error) {
      signal?.throwIfAborted();
      if (error instanceof ForkError) throw error;
      pool.recordFailure(node, error);
    } finally {
      deadline.close();
    }
    await pool.delayRetry(startMs, signal);
  }
}
