// Limits the settlements whose submission is unanswered to what the client's uplink carries. Beyond
// that, every batch is late, is sent to the next node as well, and times out.

import { subscribeToAbort } from "./cancellation.js";

/** An uplink of 1 Mbit/s carries this many payments in a second. */
const MIN_WINDOW_SIZE = 250;
const INITIAL_WINDOW_SIZE = 1_000;
/** The batches of this many payments fit the request buffer that a node grants one client. */
export const MAX_CONCURRENT_SETTLEMENTS = 32_000;

export class SubmissionWindow {
  #size = INITIAL_WINDOW_SIZE;
  #activeCount = 0;
  /** Each one starts a waiting submission, oldest first. */
  readonly #starters = new Set<() => void>();

  /**
   * Calls `submit` once the window has room. The window grows by one if it takes less than half of
   * `hedgeDelayMs`, and shrinks by one if it takes longer than `hedgeDelayMs`. After twice that time
   * the submission leaves the window, so that an outage does not serialize all retries.
   */
  async runSubmission<T>(
    hedgeDelayMs: number,
    submit: () => Promise<T>,
    signal?: AbortSignal,
  ): Promise<T> {
    await this.#waitForRoom(signal);
    const startMs = performance.now();
    let isActive = true;
    const leaveWindow = () => {
      if (!isActive) return;
      isActive = false;
      const durationMs = performance.now() - startMs;
      const change = Number(durationMs < hedgeDelayMs / 2) - Number(durationMs > hedgeDelayMs);
      this.#size = Math.min(
        Math.max(this.#size + change, MIN_WINDOW_SIZE),
        MAX_CONCURRENT_SETTLEMENTS,
      );
      this.#activeCount -= 1;
      this.#startSubmissions();
    };
    const timer = setTimeout(leaveWindow, 2 * hedgeDelayMs);
    try {
      return await submit();
    } finally {
      clearTimeout(timer);
      leaveWindow();
    }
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
