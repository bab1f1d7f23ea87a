// The stakes and BLS keys of a trusted validator set.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { sleep } from "../cancellation.js";
import { parseHex, parseInteger } from "../hex.js";
import type { Validator } from "../types.js";

const { Point } = bls12_381.G2;
const { Fp, Fp2 } = bls12_381.fields;
/** Decoding yields to the event loop after this many keys. */
const KEYS_PER_TASK = 64;

export type PublicKey = typeof Point.BASE;

/**
 * Decodes a compressed G2 point without the subgroup check of `Point.fromBytes`, which takes most
 * of its time. Verification checks the sum of the keys instead.
 */
function decompressKey(bytes: Uint8Array): PublicKey {
  const flagsAndC1 = bytesToNumberBE(bytes.subarray(0, 48));
  const x = Fp2.create({
    c0: bytesToNumberBE(bytes.subarray(48)),
    c1: BigInt.asUintN(381, flagsAndC1),
  });
  const y = Fp2.sqrt(Fp2.add(Fp2.mul(Fp2.sqr(x), x), Point.CURVE().b));
  const isLargerRoot = 2n * (y.c1 || y.c0) > Fp.ORDER;
  const hasSignFlag = ((flagsAndC1 >> 381n) & 1n) === 1n;
  return Point.fromAffine({ x, y: isLargerRoot === hasSignFlag ? y : Fp2.neg(y) });
}

/** Proofs of possession are not checked here. Every node checks them before it uses a set. */
export class ValidatorSet {
  readonly validatorCount: number;
  /** The number of nodes that have validators. */
  readonly hostCount: number;
  readonly #validators: { stake: bigint; encodedKey: Uint8Array; key?: PublicKey }[];
  readonly #totalStake: bigint;

  constructor(validators: readonly Pick<Validator, "public_key" | "stake" | "node">[]) {
    this.validatorCount = validators.length;
    this.hostCount = new Set(validators.map(({ node }) => node)).size;
    this.#validators = validators.map((validator) => ({
      stake: parseInteger("stake", validator.stake),
      encodedKey: parseHex("public_key", validator.public_key, 96),
    }));
    this.#totalStake = this.#validators.reduce((total, { stake }) => total + stake, 0n);
  }

  /** Whether `signers` hold at least two thirds of stake. */
  isQuorum(signers: ReadonlySet<number>): boolean {
    const stake = [...signers].reduce(
      (total, index) => total + this.#getValidator(index).stake,
      0n,
    );
    return stake > 0n && 3n * stake >= 2n * this.#totalStake;
  }

  /** Decodes each key at its first use. */
  getKey(index: number): PublicKey {
    const validator = this.#getValidator(index);
    validator.key ??= decompressKey(validator.encodedKey);
    return validator.key;
  }

  async getKeys(signers: Iterable<number>): Promise<PublicKey[]> {
    let decodedCount = 0;
    const keys: PublicKey[] = [];
    for (const index of signers) {
      if (!this.#getValidator(index).key && ++decodedCount % KEYS_PER_TASK === 0) await sleep(0);
      keys.push(this.getKey(index));
    }
    return keys;
  }

  #getValidator(index: number) {
    const validator = this.#validators[index];
    if (validator) return validator;
    throw new RangeError(
      `a signer has index ${index}, expected less than ${this.#validators.length}`,
    );
  }
}
