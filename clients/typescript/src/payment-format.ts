// The signed bytes and the id of a payment.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseAccount } from "./account.js";
import { encodeInteger, parseHex } from "./hex.js";
import type { Hex, PaymentBody } from "./types.js";

const MESSAGE_PREFIX = utf8ToBytes("\x12slotfin/payment/v1");

export function encodeBody(payment: PaymentBody): Uint8Array {
  return concatBytes(
    parseAccount("sender", payment.sender),
    parseAccount("recipient", payment.recipient),
    encodeInteger("amount", payment.amount, 8),
    encodeInteger("expiry_slot", payment.expiry_slot, 4),
    parseHex("reference", payment.reference, 16),
  );
}

export function encodeMessage(chainId: Hex, payment: PaymentBody): Uint8Array {
  return concatBytes(MESSAGE_PREFIX, parseHex("chainId", chainId, 32), encodeBody(payment));
}

export function computeId(message: Uint8Array): Hex {
  const expirySlot = message.slice(-20, -16).reverse();
  return bytesToHex(concatBytes(expirySlot, sha256(message).slice(0, 28)));
}
