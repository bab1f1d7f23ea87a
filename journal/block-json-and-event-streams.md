# Block JSON and event streams

## Problem

A merchant learns of finality from an event, so rendering and sending a block is part of the measured
latency. A payment is about 340 bytes of JSON: 12 MB for a burst block, 88 MB for a full one. 5,000
streams each want one recipient's share, and no slow client may cost unbounded memory.

## Rendering

`cargo bench -p slotfin-api` times a new tip until the last loopback client has its whole event.
Three builds ran alternately, three times each; each figure is the median of 7 blocks, in ms. The
32-core machine was shared (load average 25 to 50), so these are indicative.

| Variant | 36,000 payments, 1 stream | 36,000, 8 streams | 260,000, 1 stream | 260,000, 8 streams |
|---|---|---|---|---|
| `serde_json`, chunks cached and shared | 31, 27, 27 | 37, 25, 51 | 143, 208, 247 | 187, 212, 278 |
| Own writer, chunks cached and shared (`e928514`) | 11, 8, 14 | 35, 13, 29 | 107, 48, 86 | 215, 81, 165 |
| **Own writer, each reader renders** (`8d21bec`) | 9, 11, 9 | 17, 10, 16 | 62, 40, 54 | 185, 66, 99 |

The own writer is 12 lines, because hex and digits need no escaping. A test keeps it byte-identical to
the `serde` output of the public type.

The wrong guess was that a block should be rendered once and shared. Rendering for each reader won even
with 8 readers. The likely cause, not profiled: a 90 KB chunk is reused from the allocator and stays in
the CPU cache, while the shared copy is fresh memory. It also makes a cached block about a third of the
size. Sharing may win with hundreds of unfiltered streams, which was not measured; each of those needs
8 Mbit/s at 3,000 tx/s.

## Filtering

The first filtered stream sorts the block's `(first 8 key bytes, index)` pairs, and each stream then does
a binary search. With one filtered stream the whole delivery took 2 to 4 ms for 36,000 payments and 16 to
26 ms for 260,000. With 5,000 streams it took 30 to 52 ms and 64 to 147 ms. A hash map was not tried.

## Streams are cursors

A broadcast channel would need a queue for each client, a rule for clients that fall behind, and a
seam between history and live events. Instead a stream holds only its next height and reads the block
through a small cache, so it cannot skip a height.

Hyper does not poll a body while its socket is full, so a timeout inside a `Stream` never fires, and a
client that reads a byte now and then would hold its block indefinitely. Each body is therefore
produced by a task with a timeout for each block. Old blocks in memory also draw on a budget of
payments; the last three blocks skip that queue, so readers of history cannot delay live events.

## The present details of the read routes

- A stream that is idle for 5 s gets a `: keep-alive` comment. An unknown query parameter is refused on every route.
- Waits end with `no_finality` as soon as the node has reached no quorum for a slot, before it is stale, so that their clients move to another node.
- A page of a statement ends before history that is pruned, missing or not yet indexed. A node that lags behind a cursor, or behind a bound that has passed, waits or gives 503.
- A handover in a receipt has about 360 bytes for each validator that its change lists.
