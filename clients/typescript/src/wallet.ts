// Wallet keys.

import { sha256 } from "@noble/hashes/sha2.js";
import {
  bytesToHex,
  concatBytes,
  hexToBytes,
  randomBytes,
  utf8ToBytes,
} from "@noble/hashes/utils.js";
import { checkPublicKeys, createSigningKey } from "#platform";
import { formatAddress, parseAccount } from "./account.js";
import { encodeInteger, parseHex } from "./hex.js";
import { computeId, encodeMessage } from "./payment-format.js";
import type { SigningKey } from "./platform/portable.js";
import { encodeTransaction } from "./transaction-format.js";
import type { Hex, PaymentBody, SignedPayment, Transfer, UnsignedTransaction } from "./types.js";

interface UnsignedPayment {
  body: PaymentBody;
  message: Uint8Array;
}

function checkRecipients(payments: UnsignedPayment[]): void {
  const index = checkPublicKeys(payments.map(({ body }) => hexToBytes(body.recipient))).indexOf(
    false,
  );
  if (index >= 0) {
    throw new RangeError(
      `recipient is not a valid Ed25519 public key, so no wallet has it; look for a typo in ${payments[index]?.body.recipient}`,
    );
  }
}

function attachSignature({ body, message }: UnsignedPayment, signature: Uint8Array): SignedPayment {
  return { id: computeId(message), payment: { ...body, signature: bytesToHex(signature) } };
}

export class Wallet {
  /** The public key. */
  readonly account: Hex;
  /** The public key with a checksum. Give payers this form. */
  readonly address: string;
  readonly #key: SigningKey;

  /** `seed` is the field of that name in a file from `slotfin keygen wallet`. */
  constructor(seed: Hex) {
    this.#key = createSigningKey(parseHex("seed", seed, 32));
    this.account = bytesToHex(this.#key.publicKey);
    this.address = formatAddress(this.account);
  }

  /** Anybody can derive this key, so it is for devnets only. */
  static deriveDevnet(walletIndex: number): Wallet {
    const index = encodeInteger("walletIndex", walletIndex, 8);
    return new Wallet(bytesToHex(sha256(concatBytes(utf8ToBytes("slotfin/devnet/wallet"), index))));
  }

  /** Signs offline. `Client.signPayment` takes `chainId` and `expirySlot` from a node. */
  signPayment(chainId: Hex, transfer: Transfer, expirySlot: number): SignedPayment {
    const unsigned = this.#preparePayment(chainId, transfer, expirySlot);
    checkRecipients([unsigned]);
    return attachSignature(unsigned, this.#key.signMessage(unsigned.message));
  }

  /** `signPayment` for each of `transfers`, but faster. Rejects if any one is invalid. */
  async signPayments(
    chainId: Hex,
    transfers: readonly Transfer[],
    expirySlot: number,
  ): Promise<SignedPayment[]> {
    const payments = transfers.map((transfer) =>
      this.#preparePayment(chainId, transfer, expirySlot),
    );
    const signing = Promise.all(
      payments.map(async (unsigned) =>
        attachSignature(unsigned, await this.#key.signInBackground(unsigned.message)),
      ),
    );
    // Other threads sign meanwhile.
    checkRecipients(payments);
    return signing;
  }

  /** This key's signature alone. A `TransactionSigner` or a `Draft` builds whole transactions. */
  signTransaction(chainId: Hex, transaction: UnsignedTransaction): Hex {
    return bytesToHex(this.#key.signMessage(encodeTransaction(chainId, transaction)));
  }

  #preparePayment(chainId: Hex, transfer: Transfer, expirySlot: number): UnsignedPayment {
    const { amount } = transfer;
    if (typeof amount !== "bigint" || amount < 1n || amount >= 2n ** 64n) {
      throw new RangeError(`amount is ${amount}, expected a bigint from 1 to 2^64 - 1`);
    }
    if (expirySlot >>> 0 !== expirySlot) {
      throw new RangeError(`expirySlot is ${expirySlot}, expected an integer from 0 to 2^32 - 1`);
    }
    const recipient = parseAccount("recipient", transfer.recipient);
    const reference = transfer.reference ?? bytesToHex(randomBytes(16));
    const body = {
      sender: this.account,
      recipient: bytesToHex(recipient),
      amount: amount.toString(),
      expiry_slot: expirySlot,
      reference: bytesToHex(parseHex("reference", reference, 16)),
    };
    return { body, message: encodeMessage(chainId, body) };
  }
}
