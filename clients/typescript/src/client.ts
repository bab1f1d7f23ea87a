// The client: queries, signing, and the entry points of settlement, lanes and followers.

import { bytesToHex } from "@noble/hashes/utils.js";
import { normalizeAccount } from "./account.js";
import { findDenyingNodes } from "./cross-check.js";
import { LaneError, NodeError, NotAcceptedError, UndecidedError } from "./errors.js";
import { type Cursor, followBlocks } from "./follower.js";
import { normalizeKey, parseHex } from "./hex.js";
import { Draft, listSignerSubsets } from "./lanes/draft.js";
import { type LaneNetwork, type LaneOptions, LaneWriter } from "./lanes/writer.js";
import type { Node } from "./node.js";
import { type ClientOptions, computeCurrentSlot, NodePool } from "./node-pool.js";
import { EXPIRY_SLOT_COUNT, Settler } from "./settlement.js";
import { SignedIds } from "./signed-ids.js";
import { SigningQueue } from "./signing-queue.js";
import { MAX_CONCURRENT_SETTLEMENTS } from "./submission-window.js";
import { checkOperations, foldCase, getLaneStart, listSpellings } from "./transaction-format.js";
import { type LaneSigner, TransactionSigner } from "./transaction-signer.js";
import type {
  Account,
  AccountState,
  Block,
  Decimal,
  Hex,
  LanePosition,
  LaneProgress,
  LaneRecord,
  NodeStatus,
  OperationInput,
  PaymentStatus,
  Receipt,
  SignedPayment,
  SignedTransaction,
  SignerSet,
  StatementEnd,
  StatementEntry,
  StatementPage,
  Supply,
  TerminalStatus,
  Transfer,
} from "./types.js";
import type { Wallet } from "./wallet.js";

const DEFAULT_DRAFT_VALIDITY_MS = 24 * 3_600_000;
const MAX_CONCURRENT_LANE_READS = 16;

export interface DraftOptions {
  /** For how long the draft can be signed and submitted. Default: a day. */
  validityMs?: number;
  /** Only these keys may sign. Default: each of the sender's signers. */
  signers?: Account[];
  signal?: AbortSignal;
}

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

function convertWallet<Signer extends LaneSigner>(signer: Wallet | Signer) {
  return "signPrefix" in signer ? signer : TransactionSigner.from(signer);
}

function formatLanePath(sender: Account, lane: Hex): string {
  return `/v1/accounts/${normalizeAccount(sender)}/lanes/${bytesToHex(parseHex("lane", lane, 16))}`;
}

/** A failed read leaves open what earlier calls have written to a lane. */
function createUndecidedHandler(subject: string) {
  return (error: Error): never => {
    throw new LaneError("undecided", `cannot read ${subject}: ${error.message}`);
  };
}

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
  readonly #signedIds = new SignedIds();
  readonly #settler: Settler;

  constructor(urls: string[], options: ClientOptions = {}) {
    this.#pool = new NodePool(urls, options);
    this.#settler = new Settler(this.#pool);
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

  /** The balance, the signers and the freeze at the finalized tip. */
  async getAccount(account: Account, signal?: AbortSignal): Promise<AccountState> {
    const key = normalizeAccount(account);
    const {
      balance,
      is_frozen = false,
      signers,
      height,
    } = await this.#getJson<{
      balance: Decimal;
      is_frozen?: boolean;
      signers?: SignerSet | null;
      height: number;
    }>(`/v1/accounts/${key}`, signal);
    return {
      balance: BigInt(balance),
      is_frozen,
      signers: signers ?? { keys: [key], threshold: 1 },
      height,
    };
  }

  /** The finalized record of a lane, from a node that has reached `minHeight`. */
  async getLane(
    sender: Account,
    lane: Hex,
    minHeight = 0,
    signal?: AbortSignal,
  ): Promise<LaneRecord> {
    return this.#getJson(`${formatLanePath(sender, lane)}?min_height=${minHeight}`, signal);
  }

  /**
   * `getLaneStart` for a name that a person types. Unless `sender` has already used it, it refuses a
   * spelling such as `Straße` or `NİSAN`, whose other case has another lane, and a name that an earlier
   * release has paid in such a spelling.
   * @throws {LaneError}
   */
  async getLaneStart(sender: Account, name: string, signal?: AbortSignal): Promise<LanePosition> {
    const [start, foldedName] = [getLaneStart(name), foldCase(name)];
    const isFolded = start.lane === getLaneStart(foldedName).lane;
    const otherSpellings = listSpellings(foldedName).slice(1);
    const isUsed = async (spelling: string) => {
      const reading = this.getLane(
        normalizeAccount(sender),
        getLaneStart(spelling).lane,
        0,
        signal,
      );
      return (await reading.catch(createUndecidedHandler("the lane"))).count > 0;
    };
    if ((isFolded && otherSpellings.length === 0) || (await isUsed(name))) return start;
    let expectedName = isFolded ? undefined : foldedName;
    while (expectedName === undefined) {
      const group = otherSpellings.splice(0, MAX_CONCURRENT_LANE_READS);
      if (group.length === 0) return start;
      expectedName = group[(await Promise.all(group.map(isUsed))).indexOf(true)];
    }
    throw new LaneError(
      "rejected",
      `the name "${name}" would pay again in another case; write it as "${expectedName}"`,
    );
  }

  /** The sum of all balances, and the issuer's keys. */
  async getSupply(signal?: AbortSignal): Promise<Supply> {
    const response = await this.#getJson<Omit<Supply, "supply"> & { supply: Decimal }>(
      "/v1/supply",
      signal,
    );
    return { ...response, supply: BigInt(response.supply) };
  }

  getPaymentStatus(id: Hex, signal?: AbortSignal): Promise<PaymentStatus> {
    return this.#settler.getPaymentStatus(id, signal);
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
   * Signs a payment that expires in 15 slots, and does not submit it. Each call on this client gives
   * another payment: an equal one expires later. Other clients can sign the same one, so give each
   * debt its own `reference`. Refuses a recipient that is no valid public key.
   */
  async signPayment(
    wallet: Wallet,
    transfer: Transfer,
    signal?: AbortSignal,
  ): Promise<SignedPayment> {
    const [chainId, expirySlot] = await this.#chooseExpirySlot(signal);
    const signed = await this.#signingQueue.signPayment(wallet, chainId, transfer, expirySlot);
    return this.#signedIds.selectNewId(signed, expirySlot, (slot) =>
      wallet.signPayment(chainId, transfer, slot),
    );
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
    return payments.map((signed, index) =>
      this.#signedIds.selectNewId(signed, expirySlot, (slot) =>
        wallet.signPayment(chainId, transfers[index] as Transfer, slot),
      ),
    );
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
    return this.#settler.sendSubmission(signed, signal);
  }

  /**
   * Submits `signed`, which may be a stored payment, and waits for its terminal status. Submits it
   * again if the nodes have lost it. Safe to repeat. Concurrent calls share their requests.
   * @throws {NotAcceptedError | UndecidedError}
   */
  settlePayment(signed: SignedPayment, signal?: AbortSignal): Promise<TerminalStatus> {
    return this.#settler.settleSubmission(signed, signal);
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

  /**
   * Signs a transaction without a lane, whose operations all apply or none does. The rules of
   * `signPayment` apply.
   */
  async signTransaction(
    signer: Wallet | TransactionSigner,
    operations: readonly OperationInput[],
    signal?: AbortSignal,
  ): Promise<SignedTransaction> {
    const [chainId, expirySlot] = await this.#chooseExpirySlot(signal);
    const signOperations = (slot: number) =>
      convertWallet(signer).signOperations(chainId, slot, operations);
    return this.#signedIds.selectNewId(signOperations(expirySlot), expirySlot, signOperations);
  }

  /** `submitPayment` for a transaction. */
  submitTransaction(signed: SignedTransaction, signal?: AbortSignal): Promise<PaymentStatus> {
    return this.#settler.sendSubmission(signed, signal);
  }

  /** `settlePayment` for a transaction. */
  settleTransaction(signed: SignedTransaction, signal?: AbortSignal): Promise<TerminalStatus> {
    return this.#settler.settleSubmission(signed, signal);
  }

  /**
   * Makes a lane apply `operations` from `start`, each once, and resolves when all are finalized. It
   * keeps no state outside the chain: after a crash, repeat the call on any machine. The list may have
   * grown, and operations that have not applied may have changed.
   * @throws {LaneError}
   */
  async writeLane(
    signer: Wallet | LaneSigner,
    start: LanePosition,
    operations: readonly OperationInput[],
    options: LaneOptions = {},
  ): Promise<LaneProgress> {
    const network: LaneNetwork = {
      getSlotDurationMs: () => this.#pool.slotDurationMs,
      // The pool fetches a node's status after each such refusal.
      getMaxRefusalHeight: () => Math.max(...this.#pool.nodes.map((node) => node.finalizedHeight)),
      chooseExpirySlot: (signal) => this.#chooseExpirySlot(signal),
      getLane: (...args) => this.getLane(...args),
      isLaneEndDisputed: async (sender, { lane, count }, signal) => {
        const hasEnd = async (node: Node, signal: AbortSignal) =>
          (await node.fetchJson<LaneRecord>(formatLanePath(sender, lane), { signal })).count <=
          count;
        return (await findDenyingNodes(this.#pool, hasEnd, signal)).length > 0;
      },
      submitTransaction: (...args) => this.submitTransaction(...args),
      waitForTransaction: (...args) => this.#settler.waitForSubmission(...args),
    };
    const checked = checkOperations(operations);
    if (signer instanceof Draft) {
      const reading = this.getAccount(signer.sender, options.signal);
      const { signers } = await reading.catch(createUndecidedHandler("the signers"));
      signer = signer.selectSignatures(signers);
    }
    return new LaneWriter(
      network,
      convertWallet(signer),
      start,
      checked,
      options,
    ).writeOperations();
  }

  /** An unsigned draft of `inputs` at `position`, for the current signers of `sender`. */
  async createDraft(
    sender: Account,
    position: LanePosition,
    inputs: readonly OperationInput[],
    { validityMs = DEFAULT_DRAFT_VALIDITY_MS, signers, signal }: DraftOptions = {},
  ): Promise<Draft> {
    const [operations, account] = [checkOperations(inputs), await this.getAccount(sender, signal)];
    const [chain_id, first_expiry_slot] = await this.#chooseExpirySlot(signal);
    const terms = {
      chain_id,
      sender,
      position,
      operations,
      first_expiry_slot,
      last_expiry_slot: first_expiry_slot + Math.ceil(validityMs / this.#pool.slotDurationMs),
      signer_subsets: listSignerSubsets(
        account.signers,
        operations,
        signers?.map(normalizeAccount),
      ),
    };
    return new Draft({ version: 1, terms, signatures: {} });
  }

  /** `writeLane` with the signatures of `draft`. @throws {LaneError} */
  submitDraft(draft: Draft, options?: LaneOptions): Promise<LaneProgress> {
    return this.writeLane(draft, draft.terms.position, draft.terms.operations, options);
  }

  /** This lasts as long as finality is stalled; bound it with `AbortSignal.timeout`. */
  waitForPayment(id: Hex, signal?: AbortSignal): Promise<TerminalStatus> {
    return this.#settler.pollStatus(id, undefined, signal);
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
}
