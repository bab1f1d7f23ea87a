// Timeouts and cancellation, for thousands of calls that share one signal.

/** About 24.8 days. `setTimeout` replaces a longer delay by 1 ms. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

function startTimer(callback: () => void, delayMs: number): ReturnType<typeof setTimeout> {
  return setTimeout(callback, Math.min(Math.max(0, delayMs), MAX_TIMER_DELAY_MS));
}

/** A signal gets one listener, because adding a listener takes time linear in their number. */
const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Calls `callback` when `signal` aborts, until the returned function is called. */
export function subscribeToAbort(
  signal: AbortSignal | undefined,
  callback: () => void,
): () => void {
  if (!signal) return () => {};
  signal.throwIfAborted();
  const callbacks = callbacksBySignal.get(signal) ?? new Set();
  if (!callbacksBySignal.has(signal)) {
    callbacksBySignal.set(signal, callbacks);
    signal.addEventListener("abort", () => {
      for (const subscriber of callbacks) subscriber();
    });
  }
  callbacks.add(callback);
  return () => callbacks.delete(callback);
}

export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    const unsubscribe = subscribeToAbort(signal, () => {
      clearTimeout(timer);
      reject(signal?.reason);
    });
    const timer = startTimer(() => {
      unsubscribe();
      resolve();
    }, durationMs);
  });
}

/** Created once, because an error's stack trace costs more than a batched request. */
const SCOPE_ENDED = new Error("another request has answered");

/** Runs `operation` with a signal that aborts when `parent` does, or when `operation` has ended. */
export async function runInScope<T>(
  parent: AbortSignal | undefined,
  operation: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const controller = new AbortController();
  const unsubscribe = subscribeToAbort(parent, () => controller.abort(parent?.reason));
  try {
    return await operation(controller.signal);
  } finally {
    unsubscribe();
    controller.abort(SCOPE_ENDED);
  }
}

/** Aborts a request when `parent` does, or when its timeout elapses. Always call `close`. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly #unsubscribe: () => void;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly signal: AbortSignal = this.#controller.signal;

  constructor(parent: AbortSignal | undefined, timeoutMs: number) {
    this.#unsubscribe = subscribeToAbort(parent, () => this.close());
    this.restartTimer(timeoutMs);
  }

  restartTimer(timeoutMs: number): void {
    this.stopTimer();
    this.#timer = startTimer(
      () => this.#controller.abort(new Error(`timeout of ${timeoutMs} ms`)),
      timeoutMs,
    );
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
  }

  close(reason?: Error): void {
    this.stopTimer();
    this.#unsubscribe();
    this.#controller.abort(reason);
  }
}
