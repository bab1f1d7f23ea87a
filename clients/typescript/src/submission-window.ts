// Limits the settlements whose submission is unanswered to what the client's uplink carries. Beyond
// that, every batch is late, is sent to the next node as well, and times out.

import { subscribeToAbort } from "./cancellation.js";

/** An uplink of 1 Mbit/s carries this many payments in a second. */
const MIN_WINDOW_SIZE = 250;
const INITIAL_WINDOW_SIZE = 1_000;
/** An unanswered submission then leaves the window, so that an outage does not serialize all retries. */
const MAX_HELD_HEDGE_DELAYS = 3;
/** The batches of this many payments fit the request buffer that a node grants one client. */
export const MAX_CONCURRENT_SETTLEMENTS = 32_000;

export class SubmissionWindow {
  #size = INITIAL_WINDOW_SIZE;
  #activeCount = 0;
  /** The lowest latency since the window last had its smallest size. */
  #baseLatencyMs = Infinity;
  /** Each one starts a waiting submission, oldest first. */
  readonly #starters = new Set<() => void>();

  /**
   * Calls `submit` once the window has room. Its duration above the base latency is time in a queue.
   * The window grows by one if that is below half of `hedgeDelayMs`, and shrinks by one if it is
   * above `hedgeDelayMs`. `submit` calls `recordAnswer` at a refusal that it will retry.
   */
  async runSubmission<T>(
    hedgeDelayMs: number,
    submit: (recordAnswer: () => void) => Promise<T>,
    signal?: AbortSignal,
  ): Promise<T> {
    await this.#waitForRoom(signal);
    const startMs = performance.now();
    let isActive = true;
    const leaveWindow = () => {
      if (!isActive) return;
      isActive = false;
      this.#activeCount -= 1;
      this.#startSubmissions();
    };
    const timer = setTimeout(leaveWindow, MAX_HELD_HEDGE_DELAYS * hedgeDelayMs);
    const recordAnswer = () => {
      clearTimeout(timer);
      if (isActive) this.#recordLatency(performance.now() - startMs, hedgeDelayMs);
      leaveWindow();
    };
    try {
      return await submit(recordAnswer);
    } finally {
      recordAnswer();
    }
  }

  #recordLatency(latencyMs: number, hedgeDelayMs: number): void {
    if (latencyMs < this.#baseLatencyMs || this.#size === MIN_WINDOW_SIZE)
      this.#baseLatencyMs = latencyMs;
    const queueMs = latencyMs - this.#baseLatencyMs;
    const size = this.#size + Number(queueMs < hedgeDelayMs / 2) - Number(queueMs > hedgeDelayMs);
    this.#size = Math.min(Math.max(size, MIN_WINDOW_SIZE), MAX_CONCURRENT_SETTLEMENTS);
  }

  #waitForRoom(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      const unsubscribe = subscribeToAbort(signal, () => {
        this.#starters.delete(startSubmission);
        reject(signal?.reason);
      });
      const startSubmission = () => {
        unsubscribe();
        resolve();
      };
      this.#starters.add(startSubmission);
      this.#startSubmissions();
    });
  }

  #startSubmissions(): void {
    for (const startSubmission of this.#activeCount < this.#size ? this.#starters : []) {
      this.#starters.delete(startSubmission);
      startSubmission();
      if (++this.#activeCount >= this.#size) return;
    }
  }
}
