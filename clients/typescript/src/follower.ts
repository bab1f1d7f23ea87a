// Follows a recipient's payments by height. Heights are the same on all nodes, so any node can
// continue where another one stopped.

import { Deadline, type NodePool, sendRequest } from "./node-pool.js";
import type { Block, Hex } from "./types.js";

/** Parses the API's server-sent events. An event without its closing blank line is discarded. */
export async function* parseBlocks(
  chunks: AsyncIterable<Uint8Array> | Uint8Array[],
): AsyncGenerator<Block> {
  const decoder = new TextDecoder();
  let remainder = "";
  for await (const chunk of chunks) {
    const events = (remainder + decoder.decode(chunk, { stream: true })).split(/\r?\n\r?\n/);
    remainder = events.pop() ?? "";
    for (const event of events.filter((text) => /^event: ?finalized_block$/m.test(text))) {
      yield JSON.parse(/^data:(.*)$/m.exec(event)?.[1] ?? "");
    }
  }
}

async function openStream(pool: NodePool, node: string, path: string, signal?: AbortSignal) {
  const deadline = new Deadline(signal, pool.options.requestTimeoutMs);
  try {
    const response = await sendRequest(node, path, { signal: deadline.signal });
    deadline.restartTimer(pool.options.stallTimeoutMs);
    return { node, deadline, response };
  } catch (error) {
    deadline.close();
    throw error;
  }
}

export async function* followBlocks(
  pool: NodePool,
  recipient: Hex,
  fromHeight: number,
  signal?: AbortSignal,
): AsyncGenerator<Block, never> {
  let nextHeight = fromHeight;
  let previousNode: string | undefined;
  for (;;) {
    const startMs = performance.now();
    const path = `/v1/events?from_height=${nextHeight}&recipient=${recipient}`;
    const { node, deadline, response } = await pool.tryNodes(
      (url) => openStream(pool, url, path, signal),
      signal,
      previousNode,
    );
    try {
      // Keep-alive comments do not extend the deadline: a partitioned node sends them too.
      for await (const block of parseBlocks(response.body ?? [])) {
        if (block.height !== nextHeight)
          throw new Error(`height is ${block.height}, expected ${nextHeight}`);
        nextHeight += 1;
        deadline.stopTimer();
        yield block;
        deadline.restartTimer(pool.options.stallTimeoutMs);
      }
      throw new Error("the event stream ended");
    } catch (error) {
      signal?.throwIfAborted();
      pool.recordFailure(node, error);
    } finally {
      deadline.close();
    }
    previousNode = node;
    await pool.delayRetry(startMs, signal);
  }
}
