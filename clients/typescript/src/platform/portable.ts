// The module `#platform` for browsers and other runtimes without the modules of Node.js.

import { ed25519 } from "@noble/curves/ed25519.js";

export interface SigningKey {
  publicKey: Uint8Array;
  signMessage(message: Uint8Array): Uint8Array;
  /** `signMessage` on another thread, where the platform has one. */
  signInBackground(message: Uint8Array): Promise<Uint8Array>;
}

export function createSigningKey(seed: Uint8Array): SigningKey {
  return {
    publicKey: ed25519.getPublicKey(seed),
    signMessage: (message) => ed25519.sign(message, seed),
    signInBackground: async (message) => ed25519.sign(message, seed),
  };
}

/** Whether `key` encodes a point of prime order, as each generated Ed25519 key does. */
function isValidPublicKey(key: Uint8Array): boolean {
  try {
    const point = ed25519.Point.fromBytes(key);
    return !point.is0() && point.isTorsionFree();
  } catch {
    return false;
  }
}

export function checkPublicKeys(keys: Uint8Array[]): boolean[] {
  return keys.map(isValidPublicKey);
}

export async function readTextFile(path: string): Promise<string> {
  throw new Error(`cannot read ${JSON.stringify(path)} outside Node.js; pass its parsed content`);
}
