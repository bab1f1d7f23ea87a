// Strict conversions between text, integers and bytes.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./types.js";

/** Accepts either case and `0x`. The error omits `text`, which may be a secret. */
export function parseHex(name: string, text: string, byteCount: number): Uint8Array {
  const digits = String(text).trim().replace(/^0x/i, "");
  if (digits.length !== 2 * byteCount || /[^0-9a-f]/i.test(digits)) {
    throw new RangeError(`${name} is not ${2 * byteCount} hex digits`);
  }
  return hexToBytes(digits);
}

/** The API's form of an id or a hash. */
export function normalizeKey(name: string, text: string): Hex {
  return bytesToHex(parseHex(name, text, 32));
}

/** An unsigned integer from an exact JSON number or a decimal string. */
export function parseInteger(name: string, value: number | string | bigint): bigint {
  if (
    !/^\d{1,20}$/.test(`${value}`) ||
    (typeof value === "number" && !Number.isSafeInteger(value))
  ) {
    throw new RangeError(`${name} is ${value}, expected an unsigned integer`);
  }
  return BigInt(value);
}

/** An amount of money, from 1 to 2^64 - 1. */
export function parseAmount(name: string, value: string | bigint): bigint {
  const amount = parseInteger(name, value);
  if (amount < 1n || amount >= 2n ** 64n)
    throw new RangeError(`${name} is ${value}, expected 1 to 2^64 - 1`);
  return amount;
}

/** `value` in `byteCount` little-endian bytes. */
export function encodeInteger(
  name: string,
  value: number | string | bigint,
  byteCount: 4 | 8,
): Uint8Array {
  const integer = parseInteger(name, value);
  if (integer >> BigInt(8 * byteCount) !== 0n) {
    throw new RangeError(`${name} is ${value}, expected less than 2^${8 * byteCount}`);
  }
  // A view would move the array off the heap, which costs more than this loop.
  return new Uint8Array(byteCount).map((_, index) => Number((integer >> BigInt(8 * index)) & 255n));
}
