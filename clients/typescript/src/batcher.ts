// Combines concurrent requests of one kind into one HTTP request.

import { subscribeToAbort } from "./cancellation.js";

/** The API's limit. */
const MAX_BATCH_ITEMS = 1_000;

interface Batch<Item, Result> {
  items: Item[];
  response: Promise<Result>;
  /** Aborts the request once all of its callers have. */
  controller: AbortController;
  abortedCount: number;
}

export class Batcher<Item, Result> {
  #openBatch: Batch<Item, Result> | undefined;
  /** Resolves when the batches that are being collected are due. */
  #nextFlush: Promise<void> | undefined;
  #lastFlushMs = -Infinity;

  /** Batches that are not full are sent at least `minIntervalMs` apart, and after `waitUntilReady`. */
  constructor(
    private readonly minIntervalMs: number,
    private readonly sendBatch: (items: Item[], signal: AbortSignal) => Promise<Result>,
    private readonly waitUntilReady?: () => Promise<unknown>,
    private readonly maxItemCount = MAX_BATCH_ITEMS,
  ) {}

  /** Resolves to the response to the batch of `item`, and the index of `item` in that batch. */
  sendItem(item: Item, signal?: AbortSignal): Promise<[Result, number]> {
    return new Promise((resolve, reject) => {
      const unsubscribe = subscribeToAbort(signal, () => {
        if (++batch.abortedCount === batch.items.length) batch.controller.abort();
        reject(signal?.reason);
      });
      const batch = this.#getOpenBatch();
      const index = batch.items.push(item) - 1;
      batch.response.then((response) => resolve([response, index]), reject).finally(unsubscribe);
    });
  }

  #getOpenBatch(): Batch<Item, Result> {
    const batch = this.#openBatch;
    if (batch && batch.items.length < this.maxItemCount && !batch.controller.signal.aborted)
      return batch;
    this.#nextFlush ??= this.#waitForFlush();
    const items: Item[] = [];
    const controller = new AbortController();
    const response = this.#nextFlush.then(() => this.sendBatch(items, controller.signal));
    this.#openBatch = { items, response, controller, abortedCount: 0 };
    return this.#openBatch;
  }

  async #waitForFlush(): Promise<void> {
    if (this.waitUntilReady) await this.waitUntilReady();
    const delayMs = Math.max(0, this.#lastFlushMs + this.minIntervalMs - performance.now());
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    this.#lastFlushMs = performance.now();
    this.#openBatch = this.#nextFlush = undefined;
  }
}
