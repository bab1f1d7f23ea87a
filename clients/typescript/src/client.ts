// Queries, submission and waiting. A retry always sends the same signed payment, whose id moves
// money at most once; nothing here signs a replacement.

import { normalizeAccount } from "./account.js";
import { runInScope } from "./cancellation.js";
import { NodeError, NotAcceptedError, UndecidedError } from "./errors.js";
import { type Cursor, followBlocks } from "./follower.js";
import { pollOtherNodes, waitUntilOverdue } from "./hedging.js";
import { normalizeKey } from "./hex.js";
import { isTerminal, type Node } from "./node.js";
import {
  type ClientOptions,
  computeCurrentSlot,
  convertError,
  isConclusive,
  isExhaustedLimit,
  NodePool,
} from "./node-pool.js";
import { computeId, encodeMessage } from "./payment-format.js";
import { SigningQueue } from "./signing-queue.js";
import { MAX_CONCURRENT_SETTLEMENTS, SubmissionWindow } from "./submission-window.js";
import type {
  Account,
  Block,
  Hex,
  NodeStatus,
  PaymentStatus,
  Receipt,
  SignedPayment,
  StatementEnd,
  StatementEntry,
  StatementPage,
  TerminalStatus,
  Transfer,
} from "./types.js";
import type { Wallet } from "./wallet.js";

/** The time after which a lost payment is known to be `expired`. */
const EXPIRY_SLOT_COUNT = 15;
/** A node refuses a submission with one of these only if its chain lacks the payment. */
const LOOKUP_REFUSAL_CODES = ["insufficient_funds", "expiry_too_far"];

export interface FollowOptions extends Cursor {
  signal?: AbortSignal;
}

/** Each lower bound is inclusive, and each upper bound is exclusive. */
export interface StatementOptions {
  fromHeight?: number;
  beforeHeight?: number;
  fromTimeMs?: number;
  beforeTimeMs?: number;
  /** Only the payments with this reference. */
  reference?: Hex;
  /** Default: `asc`, oldest first. */
  order?: "asc" | "desc";
  signal?: AbortSignal;
}

export type SettlementResult = TerminalStatus | NotAcceptedError | UndecidedError;

/** An upper bound whose last block another node may have finalized by `timeMs`. */
function describePassedBound(
  { beforeHeight = Infinity, beforeTimeMs = Infinity }: StatementOptions,
  { genesis_time_ms, slot_duration_ms, finalized }: NodeStatus,
  timeMs: number,
): string | undefined {
  if (beforeTimeMs <= timeMs) return `beforeTimeMs ${beforeTimeMs}`;
  const slot = Math.floor((timeMs - genesis_time_ms) / slot_duration_ms);
  const highestHeight = finalized.height + Math.max(0, slot - finalized.slot);
  return beforeHeight <= highestHeight + 1 ? `beforeHeight ${beforeHeight}` : undefined;
}

/** A client of several nodes of one chain. An aborted `signal` leaves a payment undecided. */
export class Client {
  readonly #pool: NodePool;
  readonly #signingQueue = new SigningQueue();
  readonly #submissionWindow = new SubmissionWindow();

  constructor(urls: string[], options: ClientOptions = {}) {
    this.#pool = new NodePool(urls, options);
  }

  /** The status of the first node that answers, ready or not. */
  getNodeStatus(signal?: AbortSignal): Promise<NodeStatus> {
    return this.#pool.fetchAnyStatus(signal);
  }

  /** The balance at the finalized tip. */
  async getBalance(
    account: Account,
    signal?: AbortSignal,
  ): Promise<{ balance: bigint; height: number }> {
    const path = `/v1/accounts/${normalizeAccount(account)}`;
    const { balance, height } = await this.#getJson<{ balance: string; height: number }>(
      path,
      signal,
    );
    return { balance: BigInt(balance), height };
  }

  async getPaymentStatus(id: Hex, signal?: AbortSignal): Promise<PaymentStatus> {
    const normalizedId = normalizeKey("id", id);
    return this.#pool.tryNodes(
      (node, signal) => this.#fetchPaymentStatus(node, normalizedId, 0, signal),
      signal,
    );
  }

  /**
   * The receipt of a finalized or declined payment, for `verifyReceipt`. Nodes that have yet to
   * finalize it get the stall timeout in all. With a verifier's `knownEpoch`, the receipt leaves out
   * the handovers that this verifier has.
   */
  async fetchReceipt(id: Hex, signal?: AbortSignal, knownEpoch = 0): Promise<Receipt> {
    const expectedId = normalizeKey("id", id);
    return this.#pool.tryNodes(async (node, signal) => {
      const waitMs = this.#pool.stallTimeoutMs / this.#pool.nodes.length;
      const query = knownEpoch > 0 ? `?from_epoch=${knownEpoch}` : "";
      const receipt = await node.fetchJson<Receipt>(`/v1/payments/${expectedId}/receipt${query}`, {
        waitMs,
        signal,
      });
      if (receipt.id !== expectedId)
        throw new Error(`the receipt has id ${receipt.id}, expected ${expectedId}`);
      return receipt;
    }, signal);
  }

  /**
   * Signs a payment that expires in 15 slots, and does not submit it. Equal transfers with a
   * `reference` are one payment within a slot, and different ones in different slots, so give each
   * debt its own. Refuses a recipient that is no valid public key.
   */
  async signPayment(
    wallet: Wallet,
    transfer: Transfer,
    signal?: AbortSignal,
  ): Promise<SignedPayment> {
    const [chainId, expirySlot] = await this.#chooseExpirySlot(signal);
    return this.#signingQueue.signPayment(wallet, chainId, transfer, expirySlot);
  }

  /** `signPayment` for each of `transfers`. Rejects if any one is invalid, or if two have one id. */
  async signPayments(
    wallet: Wallet,
    transfers: readonly Transfer[],
    signal?: AbortSignal,
  ): Promise<SignedPayment[]> {
    const [chainId, expirySlot] = await this.#chooseExpirySlot(signal);
    const payments = await wallet.signPayments(chainId, transfers, expirySlot);
    const indexes = new Map<Hex, number>();
    for (const [index, { id }] of payments.entries()) {
      if (indexes.has(id))
        throw new RangeError(
          `transfers[${index}] equals transfers[${indexes.get(id)}], so only one would be paid; give it another reference`,
        );
      indexes.set(id, index);
    }
    return payments;
  }

  async #chooseExpirySlot(signal?: AbortSignal): Promise<[chainId: Hex, expirySlot: number]> {
    const status = await this.#pool.fetchClockStatus(signal);
    return [status.chain_id, computeCurrentSlot(status) + EXPIRY_SLOT_COUNT];
  }

  /**
   * Submits `signed` until a node acknowledges it, and returns its status. Safe to repeat.
   * Concurrent calls share their requests.
   * @throws {NotAcceptedError | UndecidedError}
   */
  submitPayment(signed: SignedPayment, signal?: AbortSignal): Promise<PaymentStatus> {
    return this.#submitToNodes(signed, undefined, signal);
  }

  /** With `minSlot`, a node gets the payment only once it has finalized that slot. */
  async #submitToNodes(
    signed: SignedPayment,
    minSlot?: number,
    signal?: AbortSignal,
    reportRefusal?: () => void,
  ): Promise<PaymentStatus> {
    let isUndecided = false;
    const submitToNode = (node: Node, signal?: AbortSignal) =>
      node.submitPayment(signed.payment, isUndecided, signal).catch(async (error) => {
        if (isConclusive(convertError(node.url, error)))
          await this.#pool.fetchCheckedStatus(node, signal);
        if (convertError(node.url, error).code === "overloaded") reportRefusal?.();
        // The request may have had an effect, or a pruned block may hold the payment.
        isUndecided ||= ["no_response", "pruned"].includes(convertError(node.url, error).code);
        throw error;
      });
    try {
      return await this.#pool.tryNodes(async (node, signal) => {
        if (
          minSlot !== undefined &&
          (await this.#pool.fetchCheckedStatus(node, signal)).finalized.checkpoint_slot < minSlot
        )
          throw new NodeError(node.url, "syncing", `slot ${minSlot} is not finalized yet`);
        return submitToNode(node, signal);
      }, signal);
    } catch (error) {
      if (!(error instanceof NodeError)) throw error;
      // The refusal `expired` excludes only future blocks. The status covers all of them.
      if (error.code === "expired") {
        const response = await this.getPaymentStatus(signed.id, signal).catch(() => undefined);
        this.#checkPaymentChain(signed);
        if (response && response.status !== "unknown") return response;
        isUndecided = true;
      }
      throw isUndecided ? new UndecidedError(signed.id, error) : new NotAcceptedError(error);
    }
  }

  /**
   * Submits `signed`, which may be a stored payment, and waits for its terminal status. Submits it
   * again if the nodes have lost it. Safe to repeat. Concurrent calls share their requests.
   * @throws {NotAcceptedError | UndecidedError}
   */
  async settlePayment(signed: SignedPayment, signal?: AbortSignal): Promise<TerminalStatus> {
    try {
      const response = await this.#submissionWindow.runSubmission(
        this.#pool.hedgeDelayMs,
        (recordAnswer) => this.#resubmitPayment(signed, recordAnswer, signal),
        signal,
      );
      if (isTerminal(response)) return response;
    } catch (error) {
      // An earlier call may have submitted the payment.
      if (error instanceof NotAcceptedError) await this.#confirmRefusal(signed, error, signal);
      else if (!(error instanceof UndecidedError)) throw error;
    }
    const response = await this.#pollStatus(signed.id, signed, signal).catch((error) => {
      throw error instanceof NodeError ? new UndecidedError(signed.id, error) : error;
    });
    if (response.status === "expired") this.#checkPaymentChain(signed);
    return response;
  }

  /** `settlePayment` for each of `payments`, in batches. Gives each one's status or error, in order. */
  async settlePayments(
    payments: readonly SignedPayment[],
    signal?: AbortSignal,
  ): Promise<SettlementResult[]> {
    const results = new Array<SettlementResult>(payments.length);
    const queue = payments.entries();
    const settleFromQueue = async () => {
      for (const [index, signed] of queue) {
        results[index] = await this.settlePayment(signed, signal).catch((error) => {
          if (error instanceof NotAcceptedError || error instanceof UndecidedError) return error;
          throw error;
        });
      }
    };
    const length = Math.min(payments.length, MAX_CONCURRENT_SETTLEMENTS);
    await Promise.all(Array.from({ length }, settleFromQueue));
    return results;
  }

  /** This lasts as long as finality is stalled; bound it with `AbortSignal.timeout`. */
  waitForPayment(id: Hex, signal?: AbortSignal): Promise<TerminalStatus> {
    return this.#pollStatus(id, undefined, signal);
  }

  /**
   * Yields every finalized block from the cursor in `options`, once and in order, with the payments
   * to `recipient`. Store `getCursorAfter(block)` together with their effects, and resume from it.
   * @throws {ForkError} if a block is no child of the last delivered one.
   */
  followPayments(recipient: Account, options: FollowOptions): AsyncGenerator<Block, never> {
    const { signal, ...cursor } = options;
    return followBlocks(this.#pool, normalizeAccount(recipient), cursor, signal);
  }

  /** `followPayments` with all payments, for a custodian with many accounts or for an explorer. */
  followBlocks({ signal, ...cursor }: FollowOptions): AsyncGenerator<Block, never> {
    return followBlocks(this.#pool, undefined, cursor, signal);
  }

  /**
   * Yields the debits and credits of `account`, and returns the height as of which they are complete.
   * If an upper bound has passed by this machine's clock, they are all that it includes. One of the
   * nodes must keep the account index.
   */
  async *listAccountPayments(
    account: Account,
    options: StatementOptions = {},
  ): AsyncGenerator<StatementEntry, StatementEnd> {
    const { signal, ...bounds } = options;
    // A filter may leave pages empty, so it uses the largest.
    const query = new URLSearchParams(bounds.reference ? { limit: "1000" } : {});
    for (const [name, value] of Object.entries(bounds)) {
      if (value !== undefined) query.set(name.replace(/[A-Z]/g, "_$&").toLowerCase(), `${value}`);
    }
    const [path, timeMs] = [`/v1/accounts/${normalizeAccount(account)}/payments`, Date.now()];
    const fetchPage = async (node: Node, signal?: AbortSignal) => {
      const page = await node.fetchJson<StatementPage>(`${path}?${query}`, { signal });
      const status = await this.#pool.fetchCheckedStatus(node, signal);
      // The first page has fixed the end of a descending statement.
      const isEndFixed = bounds.order === "desc" && query.has("cursor");
      const bound =
        page.is_open_ended && !isEndFixed && describePassedBound(bounds, status, timeMs);
      if (!bound) return page;
      const detail = `${bound} has passed by this machine's clock, but not by the node's, so payments above height ${page.height} would be missing`;
      throw new NodeError(node.url, "syncing", detail);
    };
    for (;;) {
      const { payments, next_cursor, height, is_open_ended } = await this.#pool.tryNodes(
        fetchPage,
        signal,
      );
      yield* payments;
      if (next_cursor === null) return { height, is_open_ended };
      query.set("cursor", next_cursor);
    }
  }

  #getJson<T>(path: string, signal?: AbortSignal): Promise<T> {
    return this.#pool.tryNodes(async (node, signal) => {
      const answer = await node.fetchJson<T>(path, { signal });
      await this.#pool.fetchCheckedStatus(node, signal);
      return answer;
    }, signal);
  }

  /** The status of `id` at `node` once it is terminal, or after `durationMs`, which may be 0. */
  async #fetchPaymentStatus(node: Node, id: Hex, durationMs: number, signal?: AbortSignal) {
    const response = await node.waitForStatus(id, durationMs, signal);
    if (response.status === "expired") await this.#pool.fetchCheckedStatus(node, signal);
    return response;
  }

  /** Throws unless `signed` is a payment of this client's chain, whose nodes know no other. */
  #checkPaymentChain(signed: SignedPayment): void {
    const chainId = this.#pool.lastStatus?.status.chain_id;
    try {
      if (
        !chainId ||
        computeId(encodeMessage(chainId, signed.payment)) === normalizeKey("id", signed.id)
      )
        return;
    } catch {
      // A malformed payment has no id on any chain, and the node's refusal names its defect.
      return;
    }
    const detail = `chain_id is ${chainId}, on which the payment has another id`;
    throw new UndecidedError(
      signed.id,
      new NodeError(this.#pool.preferredNode.url, "wrong_chain", detail),
    );
  }

  /** A node that lags by a few blocks refuses a payment that they have funded and finalized. */
  async #resubmitPayment(
    signed: SignedPayment,
    reportRefusal: () => void,
    signal?: AbortSignal,
  ): Promise<PaymentStatus> {
    try {
      return await this.#submitToNodes(signed, undefined, signal, reportRefusal);
    } catch (error) {
      if (!(error instanceof NotAcceptedError && isConclusive(error.cause))) throw error;
    }
    const status = await this.#pool.fetchClockStatus(signal).catch((error) => {
      throw error instanceof NodeError ? new UndecidedError(signed.id, error) : error;
    });
    return this.#submitToNodes(signed, computeCurrentSlot(status), signal, reportRefusal);
  }

  /** Throws `error` only if a node of the payment's chain has also looked up its id in vain. */
  async #confirmRefusal(signed: SignedPayment, error: NotAcceptedError, signal?: AbortSignal) {
    const undecided = new UndecidedError(signed.id, error.cause);
    if (!isConclusive(error.cause)) throw undecided;
    this.#checkPaymentChain(signed);
    if (LOOKUP_REFUSAL_CODES.includes(error.cause.code) || isExhaustedLimit(error.cause))
      throw error;
    const { status } = await this.getPaymentStatus(signed.id, signal).catch((cause) => {
      throw cause instanceof NodeError ? undecided : cause;
    });
    if (status === "unknown" || status === "expired") throw error;
  }

  async #pollStatus(
    id: Hex,
    signed?: SignedPayment,
    signal?: AbortSignal,
  ): Promise<TerminalStatus> {
    const normalizedId = normalizeKey("id", id);
    const longPoll = { node: this.#pool.preferredNode };
    if (this.#pool.nodes.length === 1)
      return this.#pollNodesInTurn(normalizedId, longPoll, signed, signal);
    return runInScope(signal, (signal) =>
      Promise.race([
        this.#pollNodesInTurn(normalizedId, longPoll, signed, signal),
        this.#sendHedgedPolls(normalizedId, longPoll, signal),
      ]),
    );
  }

  async #sendHedgedPolls(
    id: Hex,
    longPoll: { node: Node },
    signal: AbortSignal,
  ): Promise<TerminalStatus> {
    // With the default expiry, this is the first slot after the signature.
    const slot = Number.parseInt(id.slice(0, 8), 16) + 1 - EXPIRY_SLOT_COUNT;
    await waitUntilOverdue(this.#pool, slot, signal);
    const pollNode = async (node: Node, intervalMs: number) => {
      const response = await this.#fetchPaymentStatus(node, id, intervalMs, signal);
      return isTerminal(response) ? response : undefined;
    };
    const [node, response] = await pollOtherNodes(
      this.#pool,
      () => longPoll.node,
      pollNode,
      signal,
    );
    this.#pool.preferredNode = node;
    return response;
  }

  async #pollNodesInTurn(
    id: Hex,
    longPoll: { node: Node },
    signed?: SignedPayment,
    signal?: AbortSignal,
  ): Promise<TerminalStatus> {
    // Each poll goes to the next node, which shows whether the payment has left the previous one.
    let previousNode: Node | undefined;
    const pollNode = (node: Node) => {
      previousNode = longPoll.node = node;
      return this.#fetchPaymentStatus(node, id, this.#pool.stallTimeoutMs, signal);
    };
    for (;;) {
      const startMs = performance.now();
      const options = { previousNode, isLongPoll: true };
      const response = await this.#pool.tryNodes(pollNode, signal, options).catch((error) => {
        // Every node is stale while finality is stalled.
        if (!(error instanceof NodeError && error.code === "no_finality")) throw error;
      });
      if (response && isTerminal(response)) return response;
      // A refusal says nothing about the first submission; the status decides.
      if (response?.status === "unknown" && signed)
        await this.submitPayment(signed, signal).catch(() => {});
      await this.#pool.delayRetry(startMs, signal);
    }
  }
}
