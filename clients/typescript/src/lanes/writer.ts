// The pipelined writer of a lane. A round reads the lane, and then submits the remaining operations in
// order without waiting for finality. It ends at its first transaction that is not finalized. The
// ledger applies a position once, so a round may overlap an earlier one, or another process.

import { Deadline, runInScope, sleep } from "../cancellation.js";
import { LaneError, NodeError, NotAcceptedError, UndecidedError } from "../errors.js";
import { parseHex } from "../hex.js";
import { isTerminal, MAX_BATCH_TRANSACTIONS } from "../node.js";
import { isConclusive } from "../node-pool.js";
import { MAX_CONCURRENT_SETTLEMENTS } from "../submission-window.js";
import { advanceLane, MAX_TRANSACTION_ENTRIES } from "../transaction-format.js";
import type { LaneSigner } from "../transaction-signer.js";
import type {
  Decline,
  Hex,
  LanePosition,
  LaneProgress,
  LaneRecord,
  Operation,
  PaymentStatus,
  SignedTransaction,
  TerminalStatus,
} from "../types.js";

/** Twice the lifetime of a transaction. */
const DEFAULT_TIMEOUT_SLOTS = 30;
const MAX_ROUNDS_PER_SLOT = 4;
const MAX_TRANSACTIONS_IN_FLIGHT = MAX_CONCURRENT_SETTLEMENTS / MAX_TRANSACTION_ENTRIES;
/** In transactions. An uplink of 1 Mbit/s carries these in a third of a second. */
const MIN_GROUP_SIZE = 4;
const FIRST_GROUP_SIZE = 16;

export interface LaneOptions {
  /** Whether the operations must share one transaction, so that all apply or none does. */
  isAtomic?: boolean;
  /** The time without a newly applied operation after which the writer gives up. Default: 30 slots. */
  timeoutMs?: number;
  onProgress?: (progress: LaneProgress) => void;
  signal?: AbortSignal;
}

/** The requests of a writer. Tests replace them by a model. */
export interface LaneNetwork {
  getSlotDurationMs(): number;
  /** At least the height of the state from which a node has conclusively refused a submission. */
  getMaxRefusalHeight(): number;
  chooseExpirySlot(signal: AbortSignal): Promise<[chainId: Hex, expirySlot: number]>;
  getLane(sender: Hex, lane: Hex, minHeight: number, signal: AbortSignal): Promise<LaneRecord>;
  /** Whether fewer than two nodes confirm that the lane ends at `position`, and one shows more. */
  isLaneEndDisputed(sender: Hex, position: LanePosition, signal: AbortSignal): Promise<boolean>;
  submitTransaction(signed: SignedTransaction, signal: AbortSignal): Promise<PaymentStatus>;
  waitForTransaction(signed: SignedTransaction, signal: AbortSignal): Promise<TerminalStatus>;
}

/** The end of a round before its last operation. */
interface Failure {
  /** The index of the first operation of the transaction that failed. */
  startIndex: number;
  message: string;
  /** Whether a new transaction would fail too, unless `decline` is a lane conflict. */
  isLasting?: boolean;
  decline?: Partial<Decline>;
}

export class LaneWriter {
  #progress: LaneProgress = { appliedCount: 0, lastTransactionId: null, height: 0 };
  /** The last reason for a lack of progress. */
  #lastCause = "";
  /** The sent transactions that a node may hold. */
  readonly #openTransactions = new Map<Hex, SignedTransaction>();
  /** A declined id stays declined, so its replacement needs another expiry slot. */
  #minExpirySlot = 0;
  #maxSignedExpirySlot = 0;
  /** Halved when a limit of the chain refuses a transaction for its size. */
  #maxOperationCount = MAX_TRANSACTION_ENTRIES;
  readonly #deadline: Deadline;

  constructor(
    private readonly network: LaneNetwork,
    private readonly signer: LaneSigner,
    private readonly start: LanePosition,
    private readonly operations: Operation[],
    private readonly options: LaneOptions,
  ) {
    this.#deadline = new Deadline(options.signal, this.#getTimeoutMs());
  }

  #getTimeoutMs(): number {
    return this.options.timeoutMs ?? DEFAULT_TIMEOUT_SLOTS * this.network.getSlotDurationMs();
  }

  /** Call it once. @throws {LaneError} */
  async writeOperations(): Promise<LaneProgress> {
    try {
      await this.#runRounds(this.#deadline.signal);
      return this.#progress;
    } catch (error) {
      this.options.signal?.throwIfAborted();
      if (error instanceof LaneError || !this.#deadline.signal.aborted) throw error;
      const message = `nothing was finalized for ${this.#getTimeoutMs()} ms. ${this.#lastCause}`;
      throw new LaneError("undecided", message);
    } finally {
      this.#deadline.close();
    }
  }

  #recordProgress(progress: LaneProgress): void {
    const hasAdvanced = progress.appliedCount > this.#progress.appliedCount;
    this.#progress = { ...progress, height: Math.max(progress.height, this.#progress.height) };
    if (!hasAdvanced) return;
    this.#lastCause = "";
    if (!this.#deadline.signal.aborted) this.#deadline.restartTimer(this.#getTimeoutMs());
    this.options.onProgress?.(this.#progress);
  }

  /** The lane's position, if it can be read. */
  async #readLane(signal: AbortSignal): Promise<LanePosition | undefined> {
    const { start, operations } = this;
    // Its count stays 0, so each round would apply the first operations again.
    if (!parseHex("lane", start.lane, 16).some(Boolean)) {
      const message = "the lane is zero, which means none; expected one that records operations";
      throw new LaneError("rejected", message, this.#progress);
    }
    const record = await this.network
      .getLane(this.signer.sender, start.lane, this.#progress.height, signal)
      .catch((error) => {
        if (!(error instanceof NodeError)) throw error;
        this.#lastCause = `cannot read the lane: ${error.message}`;
      });
    if (!record) return;
    const appliedCount = record.count - start.count;
    if (appliedCount < 0) {
      this.#lastCause = `the lane has count ${record.count}, expected at least the start's ${start.count}`;
      return;
    }
    const position = advanceLane(start, operations.slice(0, appliedCount));
    if (position.count !== record.count || position.digest !== record.digest) {
      const message = `the lane has applied ${record.count} operations that differ from these, or are more than these`;
      throw new LaneError("mismatch", message);
    }
    this.#recordProgress({
      appliedCount,
      lastTransactionId: record.last_transaction_id,
      height: record.height,
    });
    return position;
  }

  async #runRounds(signal: AbortSignal): Promise<void> {
    let failure: Failure | undefined;
    for (let nextRoundMs = 0; ; await sleep(nextRoundMs - performance.now(), signal)) {
      nextRoundMs = performance.now() + this.network.getSlotDurationMs() / MAX_ROUNDS_PER_SLOT;
      const position = await this.#readLane(signal);
      if (!position) continue;
      if (this.#progress.appliedCount === this.operations.length) return;
      // A failure concerns one id. It concerns the operations only if the lane stands there.
      const { decline_code, operation_index } = failure?.decline ?? {};
      if (
        failure?.isLasting &&
        decline_code !== "lane_conflict" &&
        failure.startIndex === this.#progress.appliedCount
      ) {
        const index =
          operation_index === undefined ? undefined : failure.startIndex + operation_index;
        if (this.#openTransactions.size === 0) {
          const { message } = failure;
          throw (await this.network.isLaneEndDisputed(this.signer.sender, position, signal))
            ? new LaneError("undecided", `one node reports "${message}", but another denies it`)
            : new LaneError("rejected", message, this.#progress, decline_code, index);
        }
        const open = [...this.#openTransactions.values()];
        await Promise.allSettled(
          open.map(async (signed) =>
            this.#closeTransaction(signed, await this.network.waitForTransaction(signed, signal)),
          ),
        );
        continue;
      }
      failure = await runInScope(signal, (signal) => this.#runRound(position, signal));
      if (this.#progress.appliedCount === this.operations.length) return;
      signal.throwIfAborted();
      this.#lastCause = failure?.message ?? "";
    }
  }

  /** Resolves to the failure of the first transaction that is not finalized. */
  async #runRound(start: LanePosition, signal: AbortSignal): Promise<Failure | undefined> {
    const [settlements, roundStart] = [[] as Promise<Failure | undefined>[], this.#progress];
    let [position, size, isStopped] = [start, FIRST_GROUP_SIZE, false];
    while (!isStopped && position.count - this.start.count < this.operations.length) {
      const startMs = performance.now();
      const group = await this.#signGroup(position, size, signal);
      if (!Array.isArray(group)) {
        settlements.push(Promise.resolve(group));
        break;
      }
      position = advanceLane(
        position,
        group.flatMap(({ transaction }) => transaction.operations),
      );
      // A group is sent once the previous one is acknowledged. One that overtook it into an earlier
      // block would be declined, and with it all later ones.
      const submissions = group.map(async (signed) => {
        const answer = this.#submitTransaction(signed, signal);
        const settlement = this.#settleTransaction(signed, answer, roundStart, signal);
        settlements.push(settlement);
        settlement.then(
          (failure) => (isStopped ||= !!failure),
          () => (isStopped = true),
        );
        const status = await answer.then(
          ({ status }) => status,
          () => "unknown",
        );
        isStopped ||= status !== "pending" && status !== "finalized";
      });
      await Promise.all(submissions);
      // Keeps a request below the quarter of a slot after which the client sends it to another node.
      const latencySlots = (performance.now() - startMs) / this.network.getSlotDurationMs();
      if (latencySlots < 0.1) size = Math.min(MAX_BATCH_TRANSACTIONS, 2 * size);
      if (latencySlots > 0.25) size = Math.max(MIN_GROUP_SIZE, size / 2);
      if (!isStopped) await settlements[settlements.length + size - MAX_TRANSACTIONS_IN_FLIGHT];
    }
    for (const settlement of settlements) {
      const failure = await settlement;
      if (failure) return failure;
    }
  }

  async #signGroup(
    start: LanePosition,
    size: number,
    signal: AbortSignal,
  ): Promise<SignedTransaction[] | Failure> {
    const [group, startIndex] = [[] as SignedTransaction[], start.count - this.start.count];
    try {
      const [chainId, expirySlot] = await this.network.chooseExpirySlot(signal);
      const minExpirySlot = Math.max(expirySlot, this.#minExpirySlot);
      for (
        let [position, index] = [start, startIndex];
        group.length < size && index < this.operations.length;
      ) {
        const offered = this.operations.slice(index, index + this.#maxOperationCount);
        const signed = this.signer.signPrefix(chainId, minExpirySlot, position, offered);
        const { lane, lane_count, lane_digest, operations, expiry_slot } = signed.transaction;
        const signedEnd = advanceLane({ lane, count: lane_count, digest: lane_digest }, operations);
        position = advanceLane(position, offered.slice(0, operations.length));
        index += operations.length;
        if (
          signedEnd.digest !== position.digest ||
          lane.toLowerCase() !== position.lane.toLowerCase()
        )
          throw new RangeError(
            `the signer's transaction for lane_count ${lane_count} has another lane or other operations`,
          );
        if (this.options.isAtomic && index < this.operations.length)
          throw new RangeError(
            `one transaction holds only ${operations.length} of these operations`,
          );
        this.#maxSignedExpirySlot = Math.max(this.#maxSignedExpirySlot, expiry_slot);
        group.push(signed);
      }
    } catch (error) {
      if (!(error instanceof NodeError || error instanceof RangeError)) throw error;
      if (group.length === 0)
        return { startIndex, message: error.message, isLasting: error instanceof RangeError };
    }
    return group;
  }

  #submitTransaction(signed: SignedTransaction, signal: AbortSignal): Promise<PaymentStatus> {
    // Recorded first, because the end of a round cancels its requests.
    const isRepeated = this.#openTransactions.has(signed.id);
    this.#openTransactions.set(signed.id, signed);
    return this.network.submitTransaction(signed, signal).catch((error) => {
      if (error instanceof NotAcceptedError && !isRepeated)
        this.#openTransactions.delete(signed.id);
      throw error;
    });
  }

  #raiseHeight(height: number): void {
    this.#progress = { ...this.#progress, height: Math.max(this.#progress.height, height) };
  }

  /** Later reads of the lane include the block of `response`. Returns its height, or 0. */
  #closeTransaction(signed: SignedTransaction, response: TerminalStatus): number {
    const height = "height" in response ? response.height : 0;
    this.#openTransactions.delete(signed.id);
    this.#raiseHeight(height);
    return height;
  }

  /** `roundStart` is the progress when the round began. */
  async #settleTransaction(
    signed: SignedTransaction,
    submission: Promise<PaymentStatus>,
    roundStart: LaneProgress,
    signal: AbortSignal,
  ): Promise<Failure | undefined> {
    const { id, transaction } = signed;
    const [startIndex, operationCount] = [
      transaction.lane_count - this.start.count,
      transaction.operations.length,
    ];
    let response: TerminalStatus;
    try {
      const answer = await submission.catch((error) => {
        if (!(error instanceof UndecidedError)) throw error;
      });
      response =
        answer && isTerminal(answer)
          ? answer
          : await this.network.waitForTransaction(signed, signal);
    } catch (error) {
      if (error instanceof UndecidedError) return { startIndex, message: error.message };
      if (!(error instanceof NotAcceptedError)) throw error;
      const { code, message, decline } = error.cause;
      const isDivisible = code === "too_large" && operationCount > 1 && !this.options.isAtomic;
      if (isDivisible)
        this.#maxOperationCount = Math.min(this.#maxOperationCount, operationCount >> 1);
      // A node checks a transaction without the effects of its unfinalized predecessors.
      const isFirst = startIndex === roundStart.appliedCount;
      const isLasting =
        isFirst && isConclusive(error.cause) && !isDivisible && code !== "expiry_too_far";
      // The cause may be that these operations have applied, which an older lane would hide.
      if (isLasting) this.#raiseHeight(this.network.getMaxRefusalHeight());
      return { startIndex, message, isLasting, decline };
    }
    const [height, appliedCount] = [
      this.#closeTransaction(signed, response),
      startIndex + operationCount,
    ];
    if (response.status === "expired")
      return { startIndex, message: `transaction ${id} is expired` };
    if (response.status === "declined") {
      this.#minExpirySlot = this.#maxSignedExpirySlot + 1;
      const message = `transaction ${id} is declined: ${response.decline_code}`;
      // An earlier decline is that of an equal id from another writer. Its cause may be gone.
      return { startIndex, message, isLasting: height > roundStart.height, decline: response };
    }
    if (appliedCount > this.#progress.appliedCount)
      this.#recordProgress({ appliedCount, lastTransactionId: id, height });
  }
}
