// Offline signing by several people, hours or days apart, in the file format of `slotfin draft`.
//
// A transaction's signed message names its signers, and is valid for 150 slots. So each signer signs
// every variant: each sufficient subset of the keys, with each of a series of expiry slots. All
// variants have the same lane position, so at most one of them applies.

import { ed25519 } from "@noble/curves/ed25519.js";
import { normalizeAccount } from "../account.js";
import { normalizeKey, parseHex, parseInteger } from "../hex.js";
import { EXPIRY_SLOT_COUNT } from "../settlement.js";
import {
  advanceLane,
  checkOperations,
  encodeTransaction,
  formatPosition,
  MAX_SIGNER_KEYS,
  MAX_TRANSACTION_ENTRIES,
  takePrefix,
} from "../transaction-format.js";
import { attachSignatures, type LaneSigner } from "../transaction-signer.js";
import type { Hex, LanePosition, Operation, SignerSet, UnsignedTransaction } from "../types.js";
import type { Wallet } from "../wallet.js";

const EXPIRY_INTERVAL_SLOTS = 60;
const MAX_VARIANT_COUNT = 200_000;

export interface DraftTerms {
  chain_id: Hex;
  sender: Hex;
  /** The lane position of the first operation. */
  position: LanePosition;
  operations: Operation[];
  first_expiry_slot: number;
  /** No block after this slot can hold a variant. */
  last_expiry_slot: number;
  /** The signatures of all keys of any one of these are sufficient. */
  signer_subsets: Hex[][];
}

export interface DraftFile {
  version: number;
  terms: DraftTerms;
  /** For each key, its signatures by subset that has the key, transaction and expiry slot. */
  signatures: Record<Hex, Hex[]>;
}

/** The sets whose thresholds the signers of `operations` must meet: `current`, and a new one. */
function listSignerSets(current: SignerSet, operations: Operation[]): SignerSet[] {
  return [current, ...operations.filter((operation) => "keys" in operation).slice(0, 1)];
}

function meetsThresholds(sets: SignerSet[], keys: Hex[]): boolean {
  return sets.every((set) => keys.filter((key) => set.keys.includes(key)).length >= set.threshold);
}

/** The minimal subsets of keys that may send `operations` for an account with the signers `current`. */
export function listSignerSubsets(
  current: SignerSet,
  operations: Operation[],
  candidates?: Hex[],
): Hex[][] {
  const sets = listSignerSets(current, operations);
  const keys = [...new Set(sets.flatMap((set) => set.keys.slice(0, MAX_SIGNER_KEYS)))]
    .filter((key) => candidates?.includes(key) ?? true)
    .sort();
  const isSufficient = (subset: Hex[]) => meetsThresholds(sets, subset);
  const isMinimal = (subset: Hex[]) =>
    subset.every((_, index) => !isSufficient(subset.toSpliced(index, 1)));
  return Array.from({ length: 2 ** keys.length }, (_, mask) =>
    keys.filter((_, index) => (mask >> index) & 1),
  ).filter((subset) => isSufficient(subset) && isMinimal(subset));
}

/** Operations that collect their signatures in a JSON file. `Client.submitDraft` sends them. */
export class Draft implements LaneSigner {
  /** What the signers approve. Show it before `addSignatures`, and do not change it. */
  readonly terms: DraftTerms;
  readonly #templates: Omit<UnsignedTransaction, "expiry_slot" | "signers">[] = [];
  readonly #expirySlotCount: number;
  readonly #signatures = new Map<Hex, Hex[]>();

  /**
   * `file` is the parsed JSON. Of each key it verifies the first and the last signature, which cover
   * all operations; the nodes verify those that are sent.
   * @throws {RangeError}
   */
  constructor({ version, terms, signatures }: DraftFile) {
    if (version !== 1) throw new RangeError(`version is ${version}, expected 1`);
    const { lane, count, digest } = terms.position;
    this.terms = {
      chain_id: normalizeKey("chain_id", terms.chain_id),
      sender: normalizeAccount(terms.sender),
      position: advanceLane({ lane, count: Number(parseInteger("count", count)), digest }, []),
      operations: checkOperations(terms.operations),
      first_expiry_slot: Number(parseInteger("first_expiry_slot", terms.first_expiry_slot)),
      last_expiry_slot: Number(parseInteger("last_expiry_slot", terms.last_expiry_slot)),
      signer_subsets: terms.signer_subsets.map((subset) => subset.map(normalizeAccount)),
    };
    const { operations, signer_subsets, first_expiry_slot, last_expiry_slot } = this.terms;
    const hasLane = parseHex("lane", lane, 16).some(Boolean);
    if (!hasLane || !operations[0] || !signer_subsets[0] || first_expiry_slot > last_expiry_slot)
      throw new RangeError(
        "a draft needs a lane, an operation, a signer subset, and first_expiry_slot <= last_expiry_slot",
      );
    const signerCount = signer_subsets.reduce((max, subset) => Math.max(max, subset.length), 0);
    for (let [position, index] = [this.terms.position, 0]; index < operations.length;) {
      const prefix = takePrefix(
        operations.slice(index, index + MAX_TRANSACTION_ENTRIES),
        signerCount,
      );
      this.#templates.push({ ...formatPosition(this.sender, position), operations: prefix });
      [position, index] = [advanceLane(position, prefix), index + prefix.length];
    }
    this.#expirySlotCount =
      Math.ceil((last_expiry_slot - first_expiry_slot) / EXPIRY_INTERVAL_SLOTS) + 1;
    const variantCount = signer_subsets.length * this.#templates.length * this.#expirySlotCount;
    if (variantCount > MAX_VARIANT_COUNT)
      throw new RangeError(
        `the draft has ${variantCount} variants, expected at most ${MAX_VARIANT_COUNT}; name its signers, or shorten its validity`,
      );
    for (const [key, list] of Object.entries(signatures))
      this.#importSignatures(normalizeAccount(key), [...list]);
  }

  get sender(): Hex {
    return this.terms.sender;
  }

  /** The keys that have signed. */
  get signedKeys(): Hex[] {
    return [...this.#signatures.keys()];
  }

  /** The first subset whose keys have all signed. With one, the draft can be submitted. */
  get completeSubset(): Hex[] | undefined {
    return this.terms.signer_subsets.find((subset) =>
      subset.every((key) => this.#signatures.has(key)),
    );
  }

  /**
   * A copy with only the signatures of a complete subset that the sender's `current` signers accept,
   * because a key may have been replaced since it signed. Without one, it has them all.
   */
  selectSignatures(current: SignerSet): Draft {
    const sets = listSignerSets(current, this.terms.operations);
    const isUsable = (key: Hex) =>
      this.#signatures.has(key) && sets.some((set) => set.keys.includes(key));
    const subset = this.terms.signer_subsets.find(
      (keys) => keys.every(isUsable) && meetsThresholds(sets, keys),
    );
    const copy = new Draft({ version: 1, terms: this.terms, signatures: {} });
    for (const [key, list] of this.#signatures)
      if (subset?.includes(key) ?? true) copy.#signatures.set(key, list);
    return copy;
  }

  toJSON(): DraftFile {
    return { version: 1, terms: this.terms, signatures: Object.fromEntries(this.#signatures) };
  }

  #listSubsets(key: Hex): Hex[][] {
    return this.terms.signer_subsets.filter((subset) => subset.includes(key));
  }

  #createVariant(signers: Hex[], templateIndex: number, expiryIndex: number): UnsignedTransaction {
    const { first_expiry_slot, last_expiry_slot } = this.terms;
    const expiry_slot = Math.min(
      first_expiry_slot + expiryIndex * EXPIRY_INTERVAL_SLOTS,
      last_expiry_slot,
    );
    return { ...this.#templates[templateIndex], expiry_slot, signers } as UnsignedTransaction;
  }

  /** The variants that `key` signs, in the order of its signatures. */
  #listVariants(key: Hex): UnsignedTransaction[] {
    return this.#listSubsets(key).flatMap((subset) =>
      this.#templates.flatMap((_, templateIndex) =>
        Array.from({ length: this.#expirySlotCount }, (_, index) =>
          this.#createVariant(subset, templateIndex, index),
        ),
      ),
    );
  }

  #importSignatures(key: Hex, list: Hex[]): void {
    const variants = this.#listVariants(key);
    const isValid = (index: number) =>
      ed25519.verify(
        parseHex("signature", `${list.at(index)}`, 64),
        encodeTransaction(this.terms.chain_id, variants.at(index) as UnsignedTransaction),
        parseHex("key", key, 32),
      );
    if (list.length === 0 || list.length !== variants.length || ![0, -1].every(isValid))
      throw new RangeError(`the signatures of ${key} are not for this draft's terms`);
    this.#signatures.set(key, list);
  }

  addSignatures(wallet: Wallet): void {
    const variants = this.#listVariants(wallet.account);
    if (variants.length === 0) throw new RangeError(`${wallet.address} is no signer of this draft`);
    const list = variants.map((variant) => wallet.signTransaction(this.terms.chain_id, variant));
    this.#signatures.set(wallet.account, list);
  }

  /** Adds the signatures of another copy of this draft. */
  mergeSignatures(other: Draft): void {
    if (JSON.stringify(other.terms) !== JSON.stringify(this.terms))
      throw new RangeError("the drafts have different terms");
    for (const [key, list] of other.#signatures) this.#signatures.set(key, list);
  }

  signPrefix(chainId: Hex, minExpirySlot: number, position: LanePosition, operations: Operation[]) {
    const [{ chain_id, first_expiry_slot, last_expiry_slot }, subset] = [
      this.terms,
      this.completeSubset,
    ];
    if (!subset) throw new RangeError("the draft lacks signatures");
    if (chainId !== chain_id)
      throw new RangeError(`the draft has chain_id ${chain_id}, but the nodes have ${chainId}`);
    if (minExpirySlot - EXPIRY_SLOT_COUNT > last_expiry_slot)
      throw new RangeError(`the draft has expired: its last_expiry_slot is ${last_expiry_slot}`);
    const templateIndex = this.#templates.findIndex(
      (template) =>
        template.lane_count === position.count && template.operations.length <= operations.length,
    );
    if (templateIndex < 0)
      throw new RangeError(
        `the draft has no transaction that fits lane_count ${position.count} and the chain's limits`,
      );
    const expiryIndex = Math.ceil(
      Math.max(0, Math.min(minExpirySlot, last_expiry_slot) - first_expiry_slot) /
        EXPIRY_INTERVAL_SLOTS,
    );
    return attachSignatures(
      chainId,
      this.#createVariant(subset, templateIndex, expiryIndex),
      (key) => {
        const seriesIndex =
          this.#listSubsets(key).indexOf(subset) * this.#templates.length + templateIndex;
        return `${this.#signatures.get(key)?.[seriesIndex * this.#expirySlotCount + expiryIndex]}`;
      },
    );
  }
}
