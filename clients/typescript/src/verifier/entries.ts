// A transaction's entries in a block. Each has the fields of a payment, and this in place of a signature:
// id digest (28) || data (28) || kind || index || entry_count || operation_index || "txn\xff"

import { bytesToHex } from "@noble/hashes/utils.js";
import { encodeInteger, parseHex } from "../hex.js";
import { deriveEntryId, ENTRY_KINDS } from "../transaction-format.js";
import type { Hex, Payment } from "../types.js";

const MARKER = "74786eff";

export interface EntryInfo {
  id: Hex;
  transactionId: Hex;
  kind: (typeof ENTRY_KINDS)[number];
}

/** Undefined for a plain payment. */
export function parseEntry(entry: Payment): EntryInfo | undefined {
  const trailer = parseHex("signature", entry.signature, 64);
  if (bytesToHex(trailer.slice(60)) !== MARKER) return undefined;
  const [kindByte = 0, index = 0] = trailer.slice(56);
  const kind = ENTRY_KINDS[kindByte];
  if (!kind) throw new RangeError(`an entry has the unknown kind ${kindByte}`);
  const expirySlot = encodeInteger("expiry_slot", entry.expiry_slot, 4).reverse();
  const transactionId = bytesToHex(expirySlot) + bytesToHex(trailer.slice(0, 28));
  return { id: deriveEntryId(transactionId, index), transactionId, kind };
}
