// Parses server-sent events in time linear in their size. The event of a full block has 90 MB.

import type { Block } from "./types.js";

const DATA_FIELD = "data:";

/**
 * Yields the blocks in the body of `GET /v1/events`. An event without its closing blank line is
 * discarded. `reportProgress` is called after each chunk that ends inside an event's data.
 */
export async function* parseBlocks(
  chunks: AsyncIterable<Uint8Array> | Uint8Array[],
  reportProgress = () => {},
): AsyncGenerator<Block> {
  const decoder = new TextDecoder();
  // Only new text is searched. Reading `line` before it is complete would copy all of it.
  let [line, lineStart, data, isBlockEvent] = ["", "", "", false];
  for await (const chunk of chunks) {
    for (const [index, text] of decoder.decode(chunk, { stream: true }).split("\n").entries()) {
      if (index > 0) {
        if (line.startsWith(DATA_FIELD)) data = line.slice(DATA_FIELD.length);
        else if (line.startsWith("event:"))
          isBlockEvent = /^event: ?finalized_block\r?$/.test(line);
        else if (line.trim() === "") {
          if (isBlockEvent) yield JSON.parse(data);
          [data, isBlockEvent] = ["", false];
        }
        line = lineStart = "";
      }
      line += text;
      lineStart += text.slice(0, DATA_FIELD.length - lineStart.length);
    }
    if (lineStart === DATA_FIELD) reportProgress();
  }
}
