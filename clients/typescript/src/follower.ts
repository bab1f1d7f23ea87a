// Follows a recipient's payments, or all, block by block. Heights are the same on all nodes, so any node can
// continue where another one stopped, and each block must name the previous one as its parent.

import { Deadline, runInScope, sleep, subscribeToAbort } from "./cancellation.js";
import { reserveConnection } from "./connections.js";
import { readChunks } from "./endpoint.js";
import { ForkError } from "./errors.js";
import { parseBlocks } from "./events.js";
import { pollOtherNodes, waitUntilOverdue } from "./hedging.js";
import { normalizeKey } from "./hex.js";
import type { Node } from "./node.js";
import { computeCurrentSlot, isClockReliable, type NodePool } from "./node-pool.js";
import type { Block, Hex } from "./types.js";

/** No finalized block is further ahead of the clock of a node that follows the network. */
const CLOCK_MARGIN_SLOTS = 2;
const TRANSFER_TIMEOUT_DECAY = 15 / 16;
/** The blocks that a follower without a reserved connection buffers. */
const MAX_POLLED_BLOCKS = 256;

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

function formatEventsPath(recipient: Hex | undefined, fromHeight: number): string {
  return `/v1/events?from_height=${fromHeight}${recipient ? `&recipient=${recipient}` : ""}`;
}

/** Like a stream of `node`, but it holds a connection only while finalized blocks are arriving. */
async function* pollBlocks(
  pool: NodePool,
  node: Node,
  recipient: Hex | undefined,
  fromHeight: number,
  signal: AbortSignal,
  reportProgress: () => void,
): AsyncGenerator<Block> {
  for (let height = fromHeight; ;) {
    const { finalized } = await pool.fetchCheckedStatus(node, signal);
    const blockCount = Math.min(finalized.height + 1 - height, MAX_POLLED_BLOCKS);
    if (blockCount <= 0) {
      // All followers wake together, and so share one request.
      const intervalMs = pool.hedgeIntervalMs;
      await sleep(intervalMs - (performance.now() % intervalMs) + 1, signal);
      continue;
    }
    const blocks: Block[] = [];
    await runInScope(signal, async (signal) => {
      const response = await node.sendRequest(formatEventsPath(recipient, height), { signal });
      for await (const block of parseBlocks(readChunks(response), reportProgress)) {
        reportProgress();
        if (blocks.push(block) === blockCount) break;
      }
    }).catch((error) => {
      if (blocks.length === 0) throw error;
    });
    yield* blocks;
    if (blocks.length < blockCount) return;
    height += blockCount;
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
  await sleep(pool.hedgeIntervalMs, signal);
  return node;
}

export async function* followBlocks(
  pool: NodePool,
  recipient: Hex | undefined,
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
  let hasSwitched = false;
  /**
   * The slots for which a block's data may arrive before another node is asked for it. A switch
   * doubles them, in case this client's link is the slow one, and each block lowers them toward 1.
   */
  let maxTransferSlots = 1;
  for (;;) {
    const startMs = performance.now();
    const path = formatEventsPath(recipient, cursor.fromHeight);
    const { node, status, deadline, response } = await pool.tryNodes(
      (candidate, attemptSignal) => openStream(pool, candidate, path, signal, attemptSignal),
      signal,
      { previousNode },
    );
    previousNode = node;
    // If every node is slow to start a block, another switch would only repeat the delay.
    const minSearchHeight = hasSwitched ? status.finalized.height + 1 : 0;
    hasSwitched = false;
    const releaseConnection = !deadline.signal.aborted && reserveConnection(node.url, "stream");
    if (releaseConnection) subscribeToAbort(deadline.signal, releaseConnection);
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
      const reportProgress = () => {
        hasEventData = true;
        extendDeadline();
      };
      if (!releaseConnection) await response.body?.cancel();
      const blocks = releaseConnection
        ? parseBlocks(readChunks(response), reportProgress)
        : pollBlocks(pool, node, recipient, cursor.fromHeight, deadline.signal, reportProgress);
      const switchIfLate = async (signal: AbortSignal) => {
        const holder = await searchBlock(pool, node, cursor.fromHeight, nextSlot, signal);
        if (hasEventData || cursor.fromHeight < minSearchHeight) {
          while (!hasEventData) await sleep(pool.hedgeIntervalMs, signal);
          await sleep(maxTransferSlots * pool.slotDurationMs, signal);
          maxTransferSlots *= 2;
        }
        [pool.preferredNode, previousNode, hasSwitched] = [holder, undefined, true];
        deadline.close(new Error(`block ${cursor.fromHeight} is overdue, and another node has it`));
      };
      for (;;) {
        const { done, value: block } = await runInScope(deadline.signal, (signal) => {
          switchIfLate(signal).catch(() => {});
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
        maxTransferSlots = Math.max(1, maxTransferSlots * TRANSFER_TIMEOUT_DECAY);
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
