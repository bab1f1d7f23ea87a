// Failover: each request goes to the node that last worked, and to the others in turn if it fails.

import { sleep } from "./cancellation.js";
import { NodeError } from "./errors.js";
import { normalizeKey } from "./hex.js";
import { Node } from "./node.js";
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
  /** The time without a block or a terminal status after which the next node is asked. Default: 3 slots. */
  stallTimeoutMs?: number;
  /** Called for each failed attempt, for logging. */
  onFailure?: (error: NodeError) => void;
}

/** The bound on finality lag. */
const STALL_SLOT_COUNT = 3;

const TRANSIENT_CODES = [
  "unreachable",
  "no_response",
  "request_timeout",
  "overloaded",
  "syncing",
  "no_finality",
];
/** Failures of a node rather than of the request, the least informative first. */
const NODE_FAILURE_CODES = ["wrong_chain", "not_indexed", "pruned", ...TRANSIENT_CODES];

function rankError(error: NodeError): number {
  const index = NODE_FAILURE_CODES.indexOf(error.code);
  return index < 0 ? NODE_FAILURE_CODES.length : index;
}

/** Whether `error` is about the request rather than about the node. */
export function isConclusive(error: NodeError): boolean {
  return !NODE_FAILURE_CODES.includes(error.code);
}

export function convertError(node: string, error: unknown): NodeError {
  if (error instanceof NodeError) return error;
  const cause = ((error as Error).cause ?? error) as Error & { code?: string };
  const isUnsent = cause.code === "ECONNREFUSED" || cause.code === "ENOTFOUND";
  return new NodeError(
    node,
    isUnsent ? "unreachable" : "no_response",
    cause.message || `${cause.code}`,
  );
}

export class NodePool {
  readonly options: Required<Omit<ClientOptions, "chainId" | "stallTimeoutMs">>;
  readonly nodes: Node[];
  /** The last status of any node, and when it arrived. */
  lastStatus: { status: NodeStatus; timeMs: number } | undefined;
  readonly #stallTimeoutMs: number | undefined;
  #chainId: Hex | undefined;
  #preferredIndex = 0;
  /** All calls of a batch fail with one cause, which is reported once. */
  #lastFailure: { cause: unknown; error: NodeError } | undefined;

  constructor(urls: string[], options: ClientOptions) {
    if (urls.length === 0) throw new RangeError("urls is empty");
    this.#chainId =
      options.chainId === undefined ? undefined : normalizeKey("chainId", options.chainId);
    this.#stallTimeoutMs = options.stallTimeoutMs;
    this.options = {
      requestTimeoutMs: options.requestTimeoutMs ?? 5_000,
      retryTimeoutMs: options.retryTimeoutMs ?? 30_000,
      retryDelayMs: options.retryDelayMs ?? 1_000,
      onFailure: options.onFailure ?? (() => {}),
    };
    this.nodes = urls.map((url) => new Node(url, this.options.requestTimeoutMs));
  }

  /** The default is known inside an attempt, which always follows a status of its node. */
  get stallTimeoutMs(): number {
    return (
      this.#stallTimeoutMs ?? STALL_SLOT_COUNT * (this.lastStatus?.status.slot_duration_ms ?? 0)
    );
  }

  /** A node of another chain would report this chain's finalized payments as `expired`. */
  async fetchCheckedStatus(node: Node, signal?: AbortSignal): Promise<NodeStatus> {
    const status = await node.fetchStatus(signal);
    this.#chainId ??= normalizeKey("chain_id", status.chain_id);
    if (status.chain_id !== this.#chainId) {
      throw new NodeError(
        node.url,
        "wrong_chain",
        `chain_id is ${status.chain_id}, expected ${this.#chainId}`,
      );
    }
    node.isChainChecked = true;
    this.lastStatus = { status, timeMs: performance.now() };
    return status;
  }

  /**
   * Makes passes over all nodes, starting after `previousNode` if it is given. Even a refusal ends
   * the call only after its pass, because a node that lags refuses what the others accept.
   */
  async tryNodes<T>(
    attempt: (node: Node) => Promise<T>,
    signal?: AbortSignal,
    previousNode?: Node,
  ): Promise<T> {
    const deadlineMs = performance.now() + this.options.retryTimeoutMs;
    const firstIndex = previousNode ? this.nodes.indexOf(previousNode) + 1 : this.#preferredIndex;
    const nodes = [...this.nodes.slice(firstIndex), ...this.nodes.slice(0, firstIndex)];
    for (;;) {
      const errors: NodeError[] = [];
      for (const node of nodes) {
        try {
          if (!node.isChainChecked) await this.fetchCheckedStatus(node, signal);
          const answer = await attempt(node);
          this.#preferredIndex = this.nodes.indexOf(node);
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
      await sleep(this.options.retryDelayMs, signal);
    }
  }

  recordFailure(node: Node, cause: unknown): NodeError {
    node.isChainChecked = false;
    if (!this.#lastFailure || this.#lastFailure.cause !== cause) {
      this.#lastFailure = { cause, error: convertError(node.url, cause) };
      this.options.onFailure(this.#lastFailure.error);
    }
    return this.#lastFailure.error;
  }

  /** Waits until `retryDelayMs` after `startMs`, so that no loop spins. */
  delayRetry(startMs: number, signal?: AbortSignal): Promise<void> {
    return sleep(startMs + this.options.retryDelayMs - performance.now(), signal);
  }
}
