// What all calls of a client know of a node's failures.

/** A backoff grows from the retry delay to this multiple of it. */
const MAX_BACKOFF_FACTOR = 4;

/** While it is active, calls ask the node only after all others. */
export class Backoff {
  readonly #minDelayMs: number;
  /** The first failure since the last answer. */
  #firstFailureMs: number | undefined;
  #endMs = 0;

  constructor(minDelayMs: number) {
    this.#minDelayMs = minDelayMs;
  }

  /** Whether the node has failed since its last answer. */
  get hasFailed(): boolean {
    return this.#firstFailureMs !== undefined;
  }

  get isActive(): boolean {
    return this.hasFailed && performance.now() < this.#endMs;
  }

  /** The first request after a backoff starts the next, so that it alone probes the node. */
  recordRequest(): void {
    if (this.hasFailed) this.recordFailure();
  }

  /** The delay is the age of the first failure, so it doubles however many calls fail. */
  recordFailure(): void {
    const nowMs = performance.now();
    this.#firstFailureMs ??= nowMs;
    const delayMs = Math.max(nowMs - this.#firstFailureMs, this.#minDelayMs);
    this.#endMs = nowMs + Math.min(delayMs, MAX_BACKOFF_FACTOR * this.#minDelayMs);
  }

  recordAnswer(): void {
    this.#firstFailureMs = undefined;
  }
}
