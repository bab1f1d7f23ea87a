// Signs the payments of concurrent calls together, without delaying a single call.

import type { Hex, SignedPayment, Transfer } from "./types.js";
import type { Wallet } from "./wallet.js";

interface Batch {
  expirySlot: number;
  transfers: Transfer[];
  /** Empty if each call must sign by itself, as after an invalid transfer. */
  payments: Promise<SignedPayment[]>;
}

/** Collects the calls of one client, and so of one chain, until the next microtask. */
export class SigningQueue {
  readonly #openBatches = new Map<Wallet, Batch>();

  async signPayment(
    wallet: Wallet,
    chainId: Hex,
    transfer: Transfer,
    expirySlot: number,
  ): Promise<SignedPayment> {
    let batch = this.#openBatches.get(wallet);
    if (!batch || batch.expirySlot !== expirySlot) {
      const transfers: Transfer[] = [];
      const payments = Promise.resolve().then(() => {
        this.#openBatches.delete(wallet);
        return transfers.length > 1 ? wallet.signPayments(chainId, transfers, expirySlot) : [];
      });
      batch = { expirySlot, transfers, payments: payments.catch(() => []) };
      this.#openBatches.set(wallet, batch);
    }
    const index = batch.transfers.push(transfer) - 1;
    return (await batch.payments)[index] ?? wallet.signPayment(chainId, transfer, expirySlot);
  }
}
