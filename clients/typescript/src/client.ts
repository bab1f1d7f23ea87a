// Queries, submission and waiting. A retry always sends the same signed payment, whose id moves
// money at most once; nothing here signs a replacement.

import { NodeError, NotAcceptedError, UndecidedError } from "./errors.js";
import { followBlocks } from "./follower.js";
import { normalizeKey } from "./hex.js";
import { type ClientOptions, convertError, NodePool } from "./node-pool.js";
import type {
  Block,
  Hex,
  NodeStatus,
  PaymentStatus,
  Receipt,
  SignedPayment,
  TerminalStatus,
  Transfer,
} from "./types.js";
import type { Wallet } from "./wallet.js";

/** One minute: the time after which a lost payment is known to be `expired`. */
const EXPIRY_SLOT_COUNT = 15;

export interface FollowOptions {
  fromHeight: number;
  signal?: AbortSignal;
}

/** A client of several nodes of one chain. An aborted `signal` leaves a payment undecided. */
export class Client {
  readonly #pool: NodePool;

  constructor(urls: string[], options: ClientOptions = {}) {
    this.#pool = new NodePool(urls, options);
  }

  /** The status of the first node that answers, ready or not. */
  getNodeStatus(signal?: AbortSignal): Promise<NodeStatus> {
    return this.#pool.tryNodes((node) => this.#pool.fetchCheckedStatus(node, signal), signal);
  }

  /** The balance at the finalized tip. */
  async getBalance(
    account: Hex,
    signal?: AbortSignal,
  ): Promise<{ balance: bigint; height: number }> {
    const path = `/v1/accounts/${normalizeKey("account", account)}`;
    const { balance, height } = await this.#getJson<{ balance: string; height: number }>(
      path,
      signal,
    );
    return { balance: BigInt(balance), height };
  }

  async getPaymentStatus(id: Hex, signal?: AbortSignal): Promise<PaymentStatus> {
    return this.#getJson(`/v1/payments/${normalizeKey("id", id)}`, signal);
  }

  /** The receipt of a finalized or declined payment, for `verifyReceipt`. */
  async fetchReceipt(id: Hex, signal?: AbortSignal): Promise<Receipt> {
    const expectedId = normalizeKey("id", id);
    return this.#pool.tryNodes(async (node) => {
      const receipt = await this.#pool.fetchJson<Receipt>(
        node,
        `/v1/payments/${expectedId}/receipt`,
        { signal },
      );
      if (receipt.id !== expectedId)
        throw new Error(`the receipt has id ${receipt.id}, expected ${expectedId}`);
      return receipt;
    }, signal);
  }

  /**
   * Signs a payment that expires in 15 slots, and does not submit it. A later call with the same
   * arguments gives another payment, because the expiry slot is part of the id.
   */
  async signPayment(
    wallet: Wallet,
    transfer: Transfer,
    signal?: AbortSignal,
  ): Promise<SignedPayment> {
    const status = await this.getNodeStatus(signal);
    // A node with a wrong clock would otherwise give an expiry slot that all others refuse.
    const slot = status.current_slot - Math.trunc(status.clock_offset_ms / status.slot_duration_ms);
    return wallet.signPayment(status.chain_id, transfer, slot + EXPIRY_SLOT_COUNT);
  }

  /**
   * Submits `signed` until a node has it on disk, and returns its status. Safe to repeat.
   * @throws {NotAcceptedError | UndecidedError}
   */
  async submitPayment(signed: SignedPayment, signal?: AbortSignal): Promise<PaymentStatus> {
    const body = JSON.stringify(signed.payment);
    let mayHaveArrived = false;
    const submitToNode = (node: string) =>
      this.#pool.fetchJson<PaymentStatus>(node, "/v1/payments", { body, signal }).catch((error) => {
        mayHaveArrived ||= convertError(node, error).code === "no_response";
        throw error;
      });
    try {
      return await this.#pool.tryNodes(submitToNode, signal);
    } catch (error) {
      if (!(error instanceof NodeError)) throw error;
      throw mayHaveArrived ? new UndecidedError(signed.id, error) : new NotAcceptedError(error);
    }
  }

  /**
   * Submits `signed` and waits for its terminal status. Submits it again if the node that accepted
   * it fails before it has passed the payment on. Safe to repeat.
   * @throws {NotAcceptedError | UndecidedError}
   */
  async settlePayment(signed: SignedPayment, signal?: AbortSignal): Promise<TerminalStatus> {
    await this.submitPayment(signed, signal).catch((error) => {
      if (!(error instanceof UndecidedError)) throw error;
    });
    return this.#pollStatus(signed.id, signed, signal).catch((error) => {
      throw error instanceof NodeError ? new UndecidedError(signed.id, error) : error;
    });
  }

  /** This lasts as long as finality is stalled; bound it with `AbortSignal.timeout`. */
  waitForPayment(id: Hex, signal?: AbortSignal): Promise<TerminalStatus> {
    return this.#pollStatus(id, undefined, signal);
  }

  /**
   * Yields every finalized block from `fromHeight`, once and in order, with the payments to
   * `recipient`. Store `height + 1` together with their effects, and resume from it.
   */
  followPayments(
    recipient: Hex,
    { fromHeight, signal }: FollowOptions,
  ): AsyncGenerator<Block, never> {
    return followBlocks(this.#pool, normalizeKey("recipient", recipient), fromHeight, signal);
  }

  #getJson<T>(path: string, signal?: AbortSignal): Promise<T> {
    return this.#pool.tryNodes((node) => this.#pool.fetchJson<T>(node, path, { signal }), signal);
  }

  async #pollStatus(
    id: Hex,
    signed?: SignedPayment,
    signal?: AbortSignal,
  ): Promise<TerminalStatus> {
    const waitMs = this.#pool.options.stallTimeoutMs;
    const path = `/v1/payments/${normalizeKey("id", id)}?wait_ms=${waitMs}`;
    // Each poll goes to the next node: one in a minority partition answers `pending` until it heals.
    let previousNode: string | undefined;
    const pollNode = (node: string) => {
      previousNode = node;
      return this.#pool.fetchJson<PaymentStatus>(node, path, { waitMs, signal });
    };
    for (;;) {
      const startMs = performance.now();
      const response = await this.#pool.tryNodes(pollNode, signal, previousNode);
      if (response.status !== "pending" && response.status !== "unknown") return response;
      // A refusal says nothing about the first submission; the status decides.
      if (response.status === "unknown" && signed)
        await this.submitPayment(signed, signal).catch(() => {});
      await this.#pool.delayRetry(startMs, signal);
    }
  }
}
