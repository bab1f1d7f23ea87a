// Equal transfers with one expiry slot have one id. A client remembers the ids that it has signed,
// and gives an equal transfer a later expiry slot, so that both are paid.

import { EXPIRY_SLOT_COUNT } from "./settlement.js";
import type { Hex } from "./types.js";

/** Nodes accept an expiry slot that is this much later than the default one. */
const MAX_EQUAL_PAYMENTS = 128;

export class SignedIds {
  /** 52 bits of each id's hash, by expiry slot. A collision only delays an expiry. */
  readonly #hashes = new Map<number, Set<number>>();

  /** `signed`, which expires in `defaultSlot`, or the first result of `signAgain` with a new id. */
  selectNewId<Signed extends { id: Hex }>(
    signed: Signed,
    defaultSlot: number,
    signAgain: (expirySlot: number) => Signed,
  ): Signed {
    for (const slot of this.#hashes.keys())
      if (slot < defaultSlot - EXPIRY_SLOT_COUNT) this.#hashes.delete(slot);
    for (let slot = defaultSlot; slot < defaultSlot + MAX_EQUAL_PAYMENTS; slot++) {
      const candidate = slot === defaultSlot ? signed : signAgain(slot);
      const hashes = this.#hashes.get(slot) ?? new Set();
      const hash = Number.parseInt(candidate.id.slice(-13), 16);
      if (hashes.has(hash)) continue;
      this.#hashes.set(slot, hashes.add(hash));
      return candidate;
    }
    throw new RangeError(
      `equal payments have the next ${MAX_EQUAL_PAYMENTS} expiry slots; give each its own reference`,
    );
  }
}
