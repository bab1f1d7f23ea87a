// The module `#platform` for Node.js, whose native curve arithmetic is about ten times as fast as
// that of portable.ts. A test keeps the results of the two equal.

import { createPrivateKey, createPublicKey, diffieHellman, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import { promisify } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import type { SigningKey } from "./portable.js";

const { Fp, Fn } = ed25519.Point;
const signOnThreadPool = promisify(sign);

/** `algorithm` is the last byte of its object identifier (RFC 8410). */
function importPrivateKey(algorithm: "6e" | "70", secret: Uint8Array) {
  const prefix = Buffer.from(`302e020100300506032b65${algorithm}04220420`, "hex");
  return createPrivateKey({ key: Buffer.concat([prefix, secret]), format: "der", type: "pkcs8" });
}

/**
 * An X25519 scalar that clamping leaves unchanged, and that is 0 modulo the cofactor and -1 modulo
 * the prime order. It keeps the u coordinate of exactly the points of that order.
 */
const SUBGROUP_TEST_KEY = importPrivateKey("6e", numberToBytesLE(5n * Fn.ORDER - 1n, 32));

export function createSigningKey(seed: Uint8Array): SigningKey {
  const key = importPrivateKey("70", seed);
  return {
    publicKey: createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32),
    signMessage: (message) => sign(null, message, key),
    signInBackground: (message) => signOnThreadPool(null, message, key),
  };
}

/** Whether `u` is the Montgomery coordinate of a point of prime order. */
function hasPrimeOrder(u: bigint): boolean {
  const bytes = Buffer.from(u.toString(16).padStart(64, "0"), "hex").reverse();
  const jwk = { kty: "OKP", crv: "X25519", x: bytes.toString("base64url") };
  try {
    const publicKey = createPublicKey({ key: jwk, format: "jwk" });
    return diffieHellman({ privateKey: SUBGROUP_TEST_KEY, publicKey }).equals(bytes);
  } catch {
    // X25519 refuses points of small order.
    return false;
  }
}

export function checkPublicKeys(keys: Uint8Array[]): boolean[] {
  const coordinates = keys.map((key) => Fp.create(BigInt.asUintN(255, bytesToNumberLE(key))));
  // One inversion serves all keys. The identity has no inverse, and gets the coordinate 0.
  const inverses = Fp.invertBatch(coordinates.map((y) => Fp.sub(1n, y)));
  return coordinates.map((y, index) => hasPrimeOrder(Fp.mul(1n + y, inverses[index] ?? 0n)));
}

/** The text of a UTF-8 file, or of a UTF-16 file with a byte order mark. */
export async function readTextFile(path: string): Promise<string> {
  const bytes = await readFile(path);
  const encoding = { fffe: "utf-16le", feff: "utf-16be" }[bytes.toString("hex", 0, 2)];
  return new TextDecoder(encoding).decode(bytes);
}
