// Submission and waiting. A retry always sends the same signed payment or transaction, whose id has an
// effect at most once; nothing here signs a replacement. `Client` documents the public methods.

import { runInScope } from "./cancellation.js";
import { findDenyingNodes, MIN_CONFIRMATION_COUNT } from "./cross-check.js";
import { NodeError, NotAcceptedError, UndecidedError } from "./errors.js";
import { pollOtherNodes, waitUntilOverdue } from "./hedging.js";
import { normalizeKey } from "./hex.js";
import { isTerminal, type Node, type Submission } from "./node.js";
import {
  computeCurrentSlot,
  convertError,
  isConclusive,
  isExhaustedLimit,
  type NodePool,
} from "./node-pool.js";
import { computeId, encodeMessage } from "./payment-format.js";
import { SubmissionWindow } from "./submission-window.js";
import {
  computeTransactionId,
  normalizeTransaction,
  removeSignatures,
} from "./transaction-format.js";
import type { Hex, PaymentStatus, TerminalStatus } from "./types.js";

/** The time after which a lost payment is known to be `expired`. */
export const EXPIRY_SLOT_COUNT = 15;
/** A node refuses a submission with one of these only if its chain lacks the payment. */
const LOOKUP_REFUSAL_CODES = ["insufficient_funds", "would_decline", "expiry_too_far"];

function computeSubmissionId(chainId: Hex, signed: Submission): Hex {
  return "transaction" in signed
    ? computeTransactionId(chainId, removeSignatures(normalizeTransaction(signed.transaction)))
    : computeId(encodeMessage(chainId, signed.payment));
}

export class Settler {
  readonly #pool: NodePool;
  readonly #submissionWindow = new SubmissionWindow();

  constructor(pool: NodePool) {
    this.#pool = pool;
  }

  async getPaymentStatus(id: Hex, signal?: AbortSignal): Promise<PaymentStatus> {
    return this.#crossCheckFailure(await this.#readPaymentStatus(id, signal), undefined, signal);
  }

  /** Throws if other nodes dispute `declined` or `expired`, after which a caller may sign a replacement. */
  async #crossCheckFailure<Status extends PaymentStatus>(
    response: Status,
    signed?: Submission,
    signal?: AbortSignal,
  ) {
    const { id, status } = response;
    if (status !== "declined" && status !== "expired") return response;
    const hasStatus = async (node: Node, signal: AbortSignal) =>
      (await this.#fetchPaymentStatus(node, id, 0, signal)).status === status;
    // A payment can move money only on its own chain.
    const isChainCertain = this.#pool.isChainIdGiven || (!!signed && this.#isOfClientChain(signed));
    const nodes = await findDenyingNodes(this.#pool, hasStatus, signal, isChainCertain);
    const [node] = nodes;
    if (!node) return response;
    // A single denial may be false, and would let its node answer the next calls.
    if (nodes.length >= MIN_CONFIRMATION_COUNT) this.#pool.preferredNode = node;
    const detail = `another node reports ${status}, but this one denies it`;
    throw new NodeError(node.url, "no_response", detail);
  }

  #crossCheckSubmission(
    response: PaymentStatus,
    signed: Submission,
    signal?: AbortSignal,
  ): Promise<PaymentStatus> {
    return this.#crossCheckFailure(response, signed, signal).catch((error) => {
      throw error instanceof NodeError ? new UndecidedError(response.id, error) : error;
    });
  }

  /** One node's status, without a cross-check. */
  async #readPaymentStatus(id: Hex, signal?: AbortSignal): Promise<PaymentStatus> {
    const normalizedId = normalizeKey("id", id);
    return this.#pool.tryNodes(
      (node, signal) => this.#fetchPaymentStatus(node, normalizedId, 0, signal),
      signal,
    );
  }

  async sendSubmission(signed: Submission, signal?: AbortSignal): Promise<PaymentStatus> {
    const response = await this.#submitToNodes(signed, undefined, signal);
    return this.#crossCheckSubmission(response, signed, signal);
  }

  /** With `minSlot`, a node gets the payment only once it has finalized that slot. */
  async #submitToNodes(
    signed: Submission,
    minSlot?: number,
    signal?: AbortSignal,
    reportRefusal?: () => void,
  ): Promise<PaymentStatus> {
    let isUndecided = false;
    const submitToNode = (node: Node, signal?: AbortSignal) =>
      node.sendSubmission(signed, isUndecided, signal).catch(async (error) => {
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
        const response = await this.#readPaymentStatus(signed.id, signal).catch(() => undefined);
        this.#checkPaymentChain(signed);
        if (response && response.status !== "unknown") return response;
        isUndecided = true;
      }
      throw isUndecided ? new UndecidedError(signed.id, error) : new NotAcceptedError(error);
    }
  }

  async settleSubmission(signed: Submission, signal?: AbortSignal): Promise<TerminalStatus> {
    try {
      const response = await this.#submissionWindow.runSubmission(
        this.#pool.hedgeDelayMs,
        (recordAnswer) => this.#resubmitPayment(signed, recordAnswer, signal),
        signal,
      );
      await this.#crossCheckSubmission(response, signed, signal);
      if (isTerminal(response)) return response;
    } catch (error) {
      // An earlier call may have submitted the payment.
      if (error instanceof NotAcceptedError) await this.#confirmRefusal(signed, error, signal);
      else if (!(error instanceof UndecidedError)) throw error;
    }
    return this.waitForSubmission(signed, signal);
  }

  /** The second half of `settleSubmission`, after a submission that was not refused. */
  async waitForSubmission(signed: Submission, signal?: AbortSignal): Promise<TerminalStatus> {
    const response = await this.pollStatus(signed.id, signed, signal).catch((error) => {
      throw error instanceof NodeError ? new UndecidedError(signed.id, error) : error;
    });
    if (response.status === "expired") this.#checkPaymentChain(signed);
    return response;
  }

  /** The status of `id` at `node` once it is terminal, or after `durationMs`, which may be 0. */
  async #fetchPaymentStatus(node: Node, id: Hex, durationMs: number, signal?: AbortSignal) {
    const response = await node.waitForStatus(id, durationMs, signal);
    if (response.status === "expired") await this.#pool.fetchCheckedStatus(node, signal);
    return response;
  }

  #isOfClientChain(signed: Submission): boolean {
    const chainId = this.#pool.lastStatus?.status.chain_id;
    try {
      return !chainId || computeSubmissionId(chainId, signed) === normalizeKey("id", signed.id);
    } catch {
      // A malformed payment has no id on any chain, and the node's refusal names its defect.
      return true;
    }
  }

  /** Throws unless `signed` is a payment of this client's chain, whose nodes know no other. */
  #checkPaymentChain(signed: Submission): void {
    if (this.#isOfClientChain(signed)) return;
    const chainId = this.#pool.lastStatus?.status.chain_id;
    const detail = `chain_id is ${chainId}, on which the payment has another id`;
    throw new UndecidedError(
      signed.id,
      new NodeError(this.#pool.preferredNode.url, "wrong_chain", detail),
    );
  }

  /** A node that lags by a few blocks refuses a payment that they have funded and finalized. */
  async #resubmitPayment(
    signed: Submission,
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
  async #confirmRefusal(signed: Submission, error: NotAcceptedError, signal?: AbortSignal) {
    const undecided = new UndecidedError(signed.id, error.cause);
    if (!isConclusive(error.cause)) throw undecided;
    this.#checkPaymentChain(signed);
    if (LOOKUP_REFUSAL_CODES.includes(error.cause.code) || isExhaustedLimit(error.cause))
      throw error;
    const { status } = await this.#readPaymentStatus(signed.id, signal).catch((cause) => {
      throw cause instanceof NodeError ? undecided : cause;
    });
    if (status === "unknown" || status === "expired") throw error;
  }

  async pollStatus(id: Hex, signed?: Submission, signal?: AbortSignal): Promise<TerminalStatus> {
    const normalizedId = normalizeKey("id", id);
    const longPoll = { node: this.#pool.preferredNode };
    if (this.#pool.nodes.length === 1)
      return this.#pollNodesInTurn(normalizedId, longPoll, signed, signal);
    const response = await runInScope(signal, (signal) =>
      Promise.race([
        this.#pollNodesInTurn(normalizedId, longPoll, signed, signal),
        this.#sendHedgedPolls(normalizedId, longPoll, signal),
      ]),
    );
    return this.#crossCheckFailure(response, signed, signal);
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
    signed?: Submission,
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
        await this.#submitToNodes(signed, undefined, signal).catch(() => {});
      await this.#pool.delayRetry(startMs, signal);
    }
  }
}
