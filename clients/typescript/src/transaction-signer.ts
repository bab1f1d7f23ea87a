// An account, with the keys that act for it.

import { normalizeAccount } from "./account.js";
import {
  checkOperations,
  computeTransactionId,
  formatPosition,
  NO_LANE,
  takePrefix,
} from "./transaction-format.js";
import type {
  Account,
  Hex,
  LanePosition,
  Operation,
  OperationInput,
  SignedTransaction,
  UnsignedTransaction,
} from "./types.js";
import type { Wallet } from "./wallet.js";

/** The source of a lane writer's signatures: keys, or a `Draft`. */
export interface LaneSigner {
  readonly sender: Hex;
  /**
   * A transaction with a non-empty prefix of `operations`, which expires at or after `minExpirySlot`,
   * 15 slots from now, or else as late as the signer can.
   */
  signPrefix(
    chainId: Hex,
    minExpirySlot: number,
    position: LanePosition,
    operations: Operation[],
  ): SignedTransaction;
}

/** `getSignature` gives the signature of each of `unsigned.signers`. */
export function attachSignatures(
  chainId: Hex,
  unsigned: UnsignedTransaction,
  getSignature: (key: Hex) => Hex,
): SignedTransaction {
  const { signers, ...body } = unsigned;
  const signatures = signers.map((key) => ({ key, signature: getSignature(key) }));
  return { id: computeTransactionId(chainId, unsigned), transaction: { ...body, signatures } };
}

export class TransactionSigner implements LaneSigner {
  readonly sender: Hex;
  readonly #wallets: Map<Hex, Wallet>;

  /** `wallets` must meet the threshold of the sender's signer set, and that of any set they install. */
  constructor(sender: Account, wallets: readonly Wallet[]) {
    this.sender = normalizeAccount(sender);
    this.#wallets = new Map(wallets.map((wallet) => [wallet.account, wallet]));
  }

  /** A wallet signs for its own account. */
  static from(wallet: Wallet): TransactionSigner {
    return new TransactionSigner(wallet.account, [wallet]);
  }

  /** Signs offline. @throws {RangeError} */
  signOperations(
    chainId: Hex,
    expirySlot: number,
    operations: readonly OperationInput[],
    position = NO_LANE,
  ): SignedTransaction {
    return this.#signChecked(chainId, expirySlot, position, checkOperations(operations));
  }

  signPrefix(chainId: Hex, minExpirySlot: number, position: LanePosition, operations: Operation[]) {
    return this.#signChecked(
      chainId,
      minExpirySlot,
      position,
      takePrefix(operations, this.#wallets.size),
    );
  }

  #signChecked(chainId: Hex, expirySlot: number, position: LanePosition, operations: Operation[]) {
    const signers = [...this.#wallets.keys()].sort();
    const unsigned = {
      ...formatPosition(this.sender, position),
      expiry_slot: expirySlot,
      operations,
      signers,
    };
    return attachSignatures(chainId, unsigned, (key) =>
      (this.#wallets.get(key) as Wallet).signTransaction(chainId, unsigned),
    );
  }
}
