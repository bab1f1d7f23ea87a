// Follows a recipient's payments block by block. Heights are the same on all nodes, so any node can
// continue where another one stopped, and each block must name the previous one as its parent.

import { Deadline } from "./cancellation.js";
import { ForkError } from "./errors.js";
import { parseBlocks } from "./events.js";
import { normalizeKey } from "./hex.js";
import type { Node } from "./node.js";
import type { NodePool } from "./node-pool.js";
import type { Block, Hex } from "./types.js";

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

async function openStream(pool: NodePool, node: Node, path: string, signal?: AbortSignal) {
  const deadline = new Deadline(signal, pool.options.requestTimeoutMs);
  try {
    const response = await node.sendRequest(path, { signal: deadline.signal });
    return { node, deadline, response };
  } catch (error) {
    deadline.close();
    throw error;
  }
}

/** Not every browser can iterate over a body. */
async function* readChunks(response: Response): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  for (;;) {
    const chunk = (await reader?.read())?.value;
    if (!chunk) return;
    yield chunk;
  }
}

export async function* followBlocks(
  pool: NodePool,
  recipient: Hex,
  start: Cursor,
  signal?: AbortSignal,
): AsyncGenerator<Block, never> {
  let cursor = {
    ...start,
    parentRoot: start.parentRoot && normalizeKey("parentRoot", start.parentRoot),
  };
  let previousNode: Node | undefined;
  for (;;) {
    const startMs = performance.now();
    const path = `/v1/events?from_height=${cursor.fromHeight}&recipient=${recipient}`;
    const { node, deadline, response } = await pool.tryNodes(
      (candidate) => openStream(pool, candidate, path, signal),
      signal,
      previousNode,
    );
    // A large block may take long on a slow link. Keep-alive comments do not extend the deadline,
    // because a partitioned node sends them too.
    const extendDeadline = () => deadline.restartTimer(pool.stallTimeoutMs);
    try {
      extendDeadline();
      for await (const block of parseBlocks(readChunks(response), extendDeadline)) {
        if (block.height !== cursor.fromHeight)
          throw new Error(`height is ${block.height}, expected ${cursor.fromHeight}`);
        if (cursor.parentRoot && block.parent_root !== cursor.parentRoot)
          throw new ForkError(node.url, block.height - 1, cursor.parentRoot);
        cursor = getCursorAfter(block);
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
    previousNode = node;
    await pool.delayRetry(startMs, signal);
  }
}
