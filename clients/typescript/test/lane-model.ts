// A chain of one lane, and the routes of its nodes, with seeded faults.

import { setImmediate as yieldTurn } from "node:timers/promises";
import {
  advanceLane,
  type LanePosition,
  NodeError,
  NotAcceptedError,
  type Operation,
  type SignedTransaction,
  type TerminalStatus,
  UndecidedError,
} from "../src/index.js";
import type { LaneNetwork } from "../src/lanes/writer.js";
import { CHAIN_ID } from "./mock-node.js";

/** A block takes so many turns of the event loop, so no result depends on the machine's speed. */
const TURNS_PER_SLOT = 8;

export class ModelChain {
  faultProbability = 0;
  frozenAccount = "";
  maxOperationCount = 64;
  balance = Infinity;
  /** While set, lanes are read from a follower that stays at this height unless `minHeight` is higher. */
  followerHeight: number | undefined;
  readonly applied: Operation[] = [];
  /** Each admitted transaction, with the command that sent it. */
  pool: { command: unknown; signed: SignedTransaction }[] = [];
  readonly #statuses = new Map<string, TerminalStatus>();
  /** By height. */
  readonly #positions: LanePosition[];
  #randomState: number;
  #isRunning = true;

  constructor(start: LanePosition, seed: number) {
    [this.#positions, this.#randomState] = [[start], Math.imul(seed + 1, 0x9e3779b9)];
    void this.#finalizeBlocks();
  }

  get height(): number {
    return this.#positions.length - 1;
  }

  stopChain(): void {
    this.#isRunning = false;
  }

  drawInteger(bound: number): number {
    this.#randomState = (Math.imul(this.#randomState, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.#randomState / 2 ** 32) * bound);
  }

  #drawFault(): boolean {
    return this.drawInteger(1_000) < 1_000 * this.faultProbability;
  }

  async waitForSlots(slotCount: number, signal?: AbortSignal): Promise<void> {
    for (let turn = 0; turn < slotCount * TURNS_PER_SLOT; turn++)
      await yieldTurn(undefined, { signal });
  }

  async #finalizeBlocks(): Promise<void> {
    for (; this.#isRunning; await this.waitForSlots(1)) {
      this.#positions.push(this.#positions.at(-1) as LanePosition);
      this.pool.sort(
        (left, right) => left.signed.transaction.lane_count - right.signed.transaction.lane_count,
      );
      for (const { signed } of this.pool) {
        if (!this.#statuses.has(signed.id) && !this.#drawFault()) this.#executeTransaction(signed);
      }
      this.pool = this.pool.filter(({ signed }) => !this.#findStatus(signed));
    }
  }

  /** The balance after `operations`, or the cause for which the finalized state declines them. */
  #checkOperations(operations: Operation[]): number | "unauthorized" | "insufficient_funds" {
    if (this.applied.some(({ type }) => type === "set_signers")) return "unauthorized";
    let { balance } = this;
    for (const row of operations) {
      if ("amount" in row) balance += (row.type === "mint" ? 1 : -1) * Number(row.amount);
      if (balance < 0) return "insufficient_funds";
    }
    return balance;
  }

  #executeTransaction({ id, transaction }: SignedTransaction): void {
    const [{ lane_digest, operations, expiry_slot }, { height }] = [transaction, this];
    const position = this.#positions[height] as LanePosition;
    const inclusion = { id, expiry_slot, height, slot: height, block_root: CHAIN_ID };
    const operation_index = operations.findIndex(
      (row) => "recipient" in row && row.recipient === this.frozenAccount,
    );
    const result = this.#checkOperations(operations);
    if (position.digest !== lane_digest) {
      this.#statuses.set(id, { ...inclusion, status: "declined", decline_code: "lane_conflict" });
    } else if (operation_index >= 0) {
      this.#statuses.set(id, {
        ...inclusion,
        status: "declined",
        decline_code: "frozen",
        operation_index,
      });
    } else if (typeof result === "string") {
      this.#statuses.set(id, { ...inclusion, status: "declined", decline_code: result });
    } else {
      this.balance = result;
      this.#statuses.set(id, { ...inclusion, status: "finalized" });
      this.#positions[height] = advanceLane(position, operations);
      this.applied.push(...operations);
    }
  }

  #findStatus({ id, transaction: { expiry_slot } }: SignedTransaction): TerminalStatus | undefined {
    const isExpired = expiry_slot <= this.height;
    return (
      this.#statuses.get(id) ?? (isExpired ? { id, expiry_slot, status: "expired" } : undefined)
    );
  }

  /** The nodes, as `command` sees them. */
  createNetwork(command: unknown): LaneNetwork {
    const lost = new NodeError("model", "no_response", "lost");
    const transmitMessage = async (signal: AbortSignal, error: Error) => {
      await this.waitForSlots(this.#drawFault() ? this.drawInteger(3) : 0, signal);
      if (this.#drawFault()) throw error;
    };
    return {
      getSlotDurationMs: () => 0,
      getMaxRefusalHeight: () => this.height,
      isLaneEndDisputed: async () => false,
      chooseExpirySlot: (signal) =>
        transmitMessage(signal, lost).then(() => [CHAIN_ID, this.height + 15]),
      getLane: async (_sender, _lane, minHeight, signal) => {
        const height = Math.max(
          minHeight,
          this.followerHeight ?? this.height - this.drawInteger(4),
        );
        await transmitMessage(signal, lost);
        return { ...(this.#positions[height] as LanePosition), last_transaction_id: null, height };
      },
      submitTransaction: async (signed, signal) => {
        const { id, transaction } = signed;
        await transmitMessage(signal, new UndecidedError(id, lost));
        const status = this.#findStatus(signed);
        if (status) return status;
        const isTooLarge = transaction.operations.length > this.maxOperationCount;
        if (isTooLarge || this.#drawFault())
          throw new NotAcceptedError(
            new NodeError("model", isTooLarge ? "too_large" : "overloaded", ""),
          );
        const decline_code = this.#checkOperations(transaction.operations);
        if (typeof decline_code === "string")
          throw new NotAcceptedError(
            new NodeError("model", "would_decline", "", undefined, { decline_code }),
          );
        this.pool.push({ command, signed });
        await transmitMessage(signal, new UndecidedError(id, lost));
        return { id, expiry_slot: transaction.expiry_slot, status: "pending" };
      },
      waitForTransaction: async (signed, signal) => {
        for (; ; await this.waitForSlots(1, signal)) {
          const status = this.#findStatus(signed);
          if (status) return status;
        }
      },
    };
  }
}
