// The two text forms of an account: 64 hex digits, and a checksummed address.

import { bytesToHex } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { parseHex } from "./hex.js";
import type { Account, Hex } from "./types.js";

const ADDRESS_PREFIX = "slotfin";

export function parseAccount(name: string, account: Account): Uint8Array {
  const text = String(account).trim();
  if (!text.toLowerCase().startsWith(ADDRESS_PREFIX)) return parseHex(name, text, 32);
  const decoded = bech32m.decodeUnsafe(text);
  const key =
    decoded && decoded.prefix === ADDRESS_PREFIX && bech32m.fromWordsUnsafe(decoded.words);
  if (key && key.length === 32) return key;
  throw new RangeError(
    `${name} is mistyped: the checksum, length or letter case of the address is invalid`,
  );
}

/** The hex form of `account`, which responses use. Compare accounts in this form. */
export function normalizeAccount(account: Account): Hex {
  return bytesToHex(parseAccount("account", account));
}

/** The bech32m form of `account`, whose checksum detects any four mistyped characters. */
export function formatAddress(account: Account): string {
  return bech32m.encode(ADDRESS_PREFIX, bech32m.toWords(parseAccount("account", account)));
}
