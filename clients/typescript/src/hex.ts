// Strict hex parsing. `Buffer.from` alone stops silently at the first invalid digit.

/** Accepts either case and `0x`. The error omits `text`, which may be a secret. */
export function parseHex(name: string, text: string, byteCount: number): Buffer {
  const digits = String(text).trim().replace(/^0x/i, "");
  if (digits.length !== 2 * byteCount || /[^0-9a-f]/i.test(digits)) {
    throw new RangeError(`${name} is not ${2 * byteCount} hex digits`);
  }
  return Buffer.from(digits, "hex");
}

/** The API's form of a key, id or hash. */
export function normalizeKey(name: string, text: string): string {
  return parseHex(name, text, 32).toString("hex");
}
