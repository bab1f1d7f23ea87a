// Failover: each request goes to the node that last worked, and to the others in turn if it fails.

import { setTimeout as sleep } from "node:timers/promises";
import { NodeError } from "./errors.js";
import { normalizeKey } from "./hex.js";
import type { Hex, NodeStatus } from "./types.js";

export interface ClientOptions {
  /** Nodes of any other chain are skipped. Default: the chain of the first node that answers. */
  chainId?: Hex;
  /** The time that one node gets to answer. Default: 5,000. */
  requestTimeoutMs?: number;
  /** A request starts no new pass over the nodes after this time. Default: 30,000. */
  retryTimeoutMs?: number;
  /** The delay between two passes. Default: 1,000. */
  retryDelayMs?: number;
  /** The time without a block or a terminal status after which the next node is asked. Default: 12,000. */
  stallTimeoutMs?: number;
  /** Called for each failed attempt, for logging. */
  onFailure?: (error: NodeError) => void;
}

const TRANSIENT_CODES = [
  "unreachable",
  "no_response",
  "request_timeout",
  "overloaded",
  "syncing",
  "no_finality",
];
/** Failures of a node rather than of the request, the least informative first. */
const NODE_FAILURE_CODES = ["wrong_chain", "pruned", ...TRANSIENT_CODES];

function rankError(error: NodeError): number {
  const index = NODE_FAILURE_CODES.indexOf(error.code);
  return index < 0 ? NODE_FAILURE_CODES.length : index;
}

export function convertError(node: string, error: unknown): NodeError {
  if (error instanceof NodeError) return error;
  const cause = ((error as Error).cause ?? error) as NodeJS.ErrnoException;
  const isUnsent = cause.code === "ECONNREFUSED" || cause.code === "ENOTFOUND";
  return new NodeError(
    node,
    isUnsent ? "unreachable" : "no_response",
    cause.message || `${cause.code}`,
  );
}

/** Returns a successful response, whose body is not yet read. */
export async function sendRequest(
  node: string,
  path: string,
  init: RequestInit,
): Promise<Response> {
  const response = await fetch(node + path, { ...init, redirect: "error" });
  if (response.ok) return response;
  const body = (await response.json().catch(() => null)) as {
    error?: { code?: string; message: string };
  } | null;
  throw new NodeError(
    node,
    body?.error?.code ?? "no_response",
    body?.error?.message ?? `HTTP status ${response.status}`,
  );
}

function normalizeUrl(text: string): string {
  const url = new URL(text.includes("://") ? text : `http://${text.trim()}`);
  if (!["http:", "https:"].includes(url.protocol) || url.search || url.hash) {
    throw new RangeError(`node URL is ${JSON.stringify(text)}, expected http(s)://host:port`);
  }
  return url.href.replace(/\/+$/, "");
}

/** Aborts a request when `parent` does, or when its timeout elapses. Always call `close`. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal | undefined;
  #timer: NodeJS.Timeout | undefined;
  readonly signal: AbortSignal = this.#controller.signal;

  constructor(parent: AbortSignal | undefined, timeoutMs: number) {
    parent?.throwIfAborted();
    parent?.addEventListener("abort", this.close);
    this.#parent = parent;
    this.restartTimer(timeoutMs);
  }

  restartTimer(timeoutMs: number): void {
    this.stopTimer();
    this.#timer = setTimeout(
      () => this.#controller.abort(new Error(`timeout of ${timeoutMs} ms`)),
      timeoutMs,
    );
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
  }

  readonly close = (): void => {
    this.stopTimer();
    this.#parent?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };
}

export class NodePool {
  readonly options: Required<Omit<ClientOptions, "chainId">>;
  readonly #nodes: string[];
  /** A failure removes a node, because the process behind its URL may have been replaced. */
  readonly #checkedNodes = new Set<string>();
  #chainId: Hex | undefined;
  #preferredIndex = 0;

  constructor(urls: string[], options: ClientOptions) {
    if (urls.length === 0) throw new RangeError("urls is empty");
    this.#nodes = [...new Set(urls.map(normalizeUrl))];
    this.#chainId =
      options.chainId === undefined ? undefined : normalizeKey("chainId", options.chainId);
    this.options = {
      requestTimeoutMs: options.requestTimeoutMs ?? 5_000,
      retryTimeoutMs: options.retryTimeoutMs ?? 30_000,
      retryDelayMs: options.retryDelayMs ?? 1_000,
      stallTimeoutMs: options.stallTimeoutMs ?? 12_000,
      onFailure: options.onFailure ?? (() => {}),
    };
  }

  /** One attempt at one node: a POST if there is a `body`, otherwise a GET. */
  async fetchJson<T>(
    node: string,
    path: string,
    request: { signal?: AbortSignal; body?: string; waitMs?: number },
  ): Promise<T> {
    const { signal, body, waitMs = 0 } = request;
    const deadline = new Deadline(signal, this.options.requestTimeoutMs + waitMs);
    try {
      const init = { method: body ? "POST" : "GET", body, signal: deadline.signal };
      return (await (await sendRequest(node, path, init)).json()) as T;
    } finally {
      deadline.close();
    }
  }

  /** A node of another chain would report this chain's finalized payments as `expired`. */
  async fetchCheckedStatus(node: string, signal?: AbortSignal): Promise<NodeStatus> {
    const status = await this.fetchJson<NodeStatus>(node, "/v1/status", { signal });
    this.#chainId ??= normalizeKey("chain_id", status.chain_id);
    if (status.chain_id !== this.#chainId) {
      throw new NodeError(
        node,
        "wrong_chain",
        `chain_id is ${status.chain_id}, expected ${this.#chainId}`,
      );
    }
    this.#checkedNodes.add(node);
    return status;
  }

  /**
   * Makes passes over all nodes, starting after `previousNode` if it is given. Even a refusal ends
   * the call only after its pass, because a node that lags refuses what the others accept.
   */
  async tryNodes<T>(
    attempt: (node: string) => Promise<T>,
    signal?: AbortSignal,
    previousNode?: string,
  ): Promise<T> {
    const deadlineMs = performance.now() + this.options.retryTimeoutMs;
    const firstIndex = previousNode ? this.#nodes.indexOf(previousNode) + 1 : this.#preferredIndex;
    const nodes = [...this.#nodes.slice(firstIndex), ...this.#nodes.slice(0, firstIndex)];
    for (;;) {
      const errors: NodeError[] = [];
      for (const node of nodes) {
        try {
          if (!this.#checkedNodes.has(node)) await this.fetchCheckedStatus(node, signal);
          const answer = await attempt(node);
          this.#preferredIndex = this.#nodes.indexOf(node);
          return answer;
        } catch (error) {
          signal?.throwIfAborted();
          errors.push(this.recordFailure(node, error));
        }
      }
      const error = errors.reduce((best, next) =>
        rankError(next) > rankError(best) ? next : best,
      );
      if (!TRANSIENT_CODES.includes(error.code) || performance.now() >= deadlineMs) throw error;
      await sleep(this.options.retryDelayMs, undefined, { signal });
    }
  }

  recordFailure(node: string, cause: unknown): NodeError {
    const error = convertError(node, cause);
    this.#checkedNodes.delete(node);
    this.options.onFailure(error);
    return error;
  }

  /** Waits until `retryDelayMs` after `startMs`, so that no loop spins. */
  async delayRetry(startMs: number, signal?: AbortSignal): Promise<void> {
    await sleep(Math.max(0, startMs + this.options.retryDelayMs - performance.now()), undefined, {
      signal,
    });
  }
}
