// Signatures of operator and identity keys, with exactly the rules of the nodes.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

const { Point } = ed25519;

/**
 * Whether R is the canonical encoding of [s]B - [k]A. `ed25519.verify` multiplies by the cofactor in
 * each of its modes, so it accepts signatures that the nodes refuse.
 */
export function verifyIdentitySignature(
  signature: Uint8Array,
  digest: Uint8Array,
  key: Uint8Array,
): boolean {
  const commitment = signature.subarray(0, 32);
  const challenge = Point.Fn.create(bytesToNumberLE(sha512(concatBytes(commitment, key, digest))));
  try {
    const response = Point.BASE.multiplyUnsafe(bytesToNumberLE(signature.subarray(32)));
    const expected = response.subtract(Point.fromBytes(key).multiplyUnsafe(challenge));
    return equalBytes(expected.toBytes(), commitment);
  } catch {
    // The key is no canonical point, or the scalar is not reduced.
    return false;
  }
}
