// Wallet keys and the signed format of a payment, on Node.js's own Ed25519.

import {
  createHash,
  createPrivateKey,
  createPublicKey,
  type KeyObject,
  randomBytes,
  sign,
} from "node:crypto";
import { parseHex } from "./hex.js";
import type { Hex, SignedPayment, Transfer } from "./types.js";

/** The PKCS #8 encoding of an Ed25519 key, up to its seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const MESSAGE_PREFIX = Buffer.from("\x12slotfin/payment/v1");

function hashBytes(bytes: Buffer): Buffer {
  return createHash("sha256").update(bytes).digest();
}

function encodeU64(value: bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64LE(value);
  return bytes;
}

export class Wallet {
  /** The public key. */
  readonly account: Hex;
  readonly #key: KeyObject;

  /** `seed` is the field of that name in a file from `slotfin keygen wallet`. */
  constructor(seed: Hex) {
    const key = Buffer.concat([PKCS8_PREFIX, parseHex("seed", seed, 32)]);
    this.#key = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const publicKey = createPublicKey(this.#key).export({ format: "der", type: "spki" });
    this.account = publicKey.subarray(-32).toString("hex");
  }

  /** Anybody can derive this key, so it is for devnets only. */
  static deriveDevnet(walletIndex: number): Wallet {
    const input = Buffer.concat([
      Buffer.from("slotfin/devnet/wallet"),
      encodeU64(BigInt(walletIndex)),
    ]);
    return new Wallet(hashBytes(input).toString("hex"));
  }

  /** Signs offline. `Client.signPayment` takes `chainId` and `expirySlot` from a node. */
  signPayment(chainId: Hex, transfer: Transfer, expirySlot: number): SignedPayment {
    const { amount } = transfer;
    if (typeof amount !== "bigint" || amount < 1n || amount >= 2n ** 64n) {
      throw new RangeError(`amount is ${amount}, expected a bigint from 1 to 2^64 - 1`);
    }
    if (expirySlot >>> 0 !== expirySlot) {
      throw new RangeError(`expirySlot is ${expirySlot}, expected an integer from 0 to 2^32 - 1`);
    }
    const recipient = parseHex("recipient", transfer.recipient, 32);
    const reference = parseHex(
      "reference",
      transfer.reference ?? randomBytes(16).toString("hex"),
      16,
    );
    const message = Buffer.concat([
      MESSAGE_PREFIX,
      parseHex("chainId", chainId, 32),
      Buffer.from(this.account, "hex"),
      recipient,
      encodeU64(amount),
      encodeU64(BigInt(expirySlot)).subarray(0, 4),
      reference,
    ]);
    return {
      id: expirySlot.toString(16).padStart(8, "0") + hashBytes(message).toString("hex", 0, 28),
      payment: {
        sender: this.account,
        recipient: recipient.toString("hex"),
        amount: amount.toString(),
        expiry_slot: expirySlot,
        reference: reference.toString("hex"),
        signature: sign(null, message, this.#key).toString("hex"),
      },
    };
  }
}
