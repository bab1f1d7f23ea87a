// Offline verification of receipts. Genesis and an optional checkpoint are the only trusted inputs.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { readTextFile } from "#platform";
import { normalizeAccount } from "../account.js";
import { ReceiptError } from "../errors.js";
import { normalizeKey, parseHex } from "../hex.js";
import { computeId, encodeMessage } from "../payment-format.js";
import { advanceLane, computeTransactionId, normalizeUnsigned } from "../transaction-format.js";
import type {
  BlockHeader,
  Certificate,
  Checkpoint,
  Genesis,
  Handover,
  Hex,
  LanePosition,
  PaymentBody,
  Receipt,
  RowOrigin,
  UnsignedTransaction,
} from "../types.js";
import { parseEntry } from "./entries.js";
import { getRoundEpoch, verifyFinalityProof } from "./finality-proof.js";
import { createGenesisSet, type EpochSet, verifyHandover } from "./handovers.js";
import {
  checkHash,
  computeBlockRoot,
  computeChainId,
  computePaymentLeaf,
  hashParts,
  verifyBranch,
} from "./hashes.js";

/** More than the blocks of a day. */
const MAX_CACHED_PROOFS = 50_000;
const DEFAULT_SLOT_DURATION_MS = 4_000;
const DEFAULT_RETIREMENT_DELAY_MS = 24 * 3_600_000;

export interface VerifierOptions {
  /**
   * For how long after an epoch's end its keys stay trusted, in the time of the chain; a day by
   * default. With `Infinity` an archive of receipts verifies in any order, and keys that were
   * retired after `checkpoint` can forge one.
   */
  retirementDelayMs?: number;
}

export interface VerifiedPayment extends Omit<PaymentBody, "expiry_slot">, RowOrigin {
  paid: true;
  id: Hex;
  chain_id: Hex;
  height: number;
  slot: number;
}

export interface VerifiedTransaction extends UnsignedTransaction {
  id: Hex;
  /** Its lane's position after it. Every operation before that position has applied. */
  lane_end: LanePosition;
  height: number;
  slot: number;
}

function throwInvalid(error: Error): never {
  throw new ReceiptError("invalid_receipt", error.message);
}

/**
 * Verifies the receipts of one chain. Reuse it: it decodes each validator's key once, and checks a
 * finality proof once for all receipts of a block.
 *
 * It keeps the handovers that it has checked. Once it has verified a block of a day after one, that
 * handover joins its trusted checkpoint, so the keys that it retired can forge nothing.
 */
export class ReceiptVerifier {
  readonly chainId: Hex;
  /** How often a finality proof was checked, which is the expensive step. */
  proofCheckCount = 0;
  /** By epoch. */
  readonly #sets: EpochSet[];
  readonly #checkpoint: Handover[];
  /** The one that ends each of `#sets` but the last. */
  readonly #verifiedHandovers: Handover[] = [];
  readonly #retirementDelaySlots: number;
  /** Settles when no handover is being verified, so that concurrent receipts verify one once. */
  #handoverQueue: Promise<unknown> = Promise.resolve();
  /** By the hash of the proof, oldest first. */
  readonly #checkedProofs = new Map<Hex, Promise<Checkpoint>>();

  /**
   * `genesis` is the parsed `genesis.json`, and `checkpoint` a copy of `GET /v1/handovers`, both
   * from a source that you trust. Receipts of an epoch before the checkpoint's are refused, so keys
   * that were retired before it can forge nothing.
   * @throws {RangeError} if `checkpoint` omits a handover.
   */
  constructor(genesis: Genesis, checkpoint: Handover[] = [], options: VerifierOptions = {}) {
    const { retirementDelayMs = DEFAULT_RETIREMENT_DELAY_MS } = options;
    if (!(retirementDelayMs > 0))
      throw new RangeError(`retirementDelayMs is ${retirementDelayMs}, expected more than 0`);
    this.#retirementDelaySlots =
      retirementDelayMs / (genesis.slot_duration_ms ?? DEFAULT_SLOT_DURATION_MS);
    this.chainId = computeChainId(genesis);
    this.#sets = [createGenesisSet(genesis)];
    this.#checkpoint = [...structuredClone(checkpoint)];
    for (const [index, handover] of this.#checkpoint.entries()) {
      const { epoch } = handover.change.change;
      if (epoch !== index)
        throw new RangeError(`checkpoint[${index}] ends epoch ${epoch}, expected ${index}`);
    }
  }

  /** The latest epoch whose handovers the verifier has. A receipt needs only later ones. */
  get knownEpoch(): number {
    return Math.max(this.#sets.length - 1, this.#checkpoint.length);
  }

  /** The epoch of the trusted checkpoint. Receipts of earlier ones are refused. */
  get trustedEpoch(): number {
    return this.#checkpoint.length;
  }

  /** The trusted checkpoint. Store it, and pass it to the constructor at the next start. */
  exportCheckpoint(): Handover[] {
    return structuredClone(this.#checkpoint);
  }

  /**
   * Resolves only if `receipt` proves that money moved. The caller must compare the recipient,
   * amount and reference of the result with its order.
   * @throws {ReceiptError}
   */
  async verifyPaid(receipt: Receipt): Promise<VerifiedPayment> {
    // A copy, so that the checked values cannot change while the proof is checked.
    const copy = structuredClone(receipt);
    const { id, height, slot } = await this.#checkApplied(copy);
    const [{ sender, recipient, amount, reference }, entry] = [
      copy.payment,
      parseEntry(copy.payment),
    ];
    if (entry && BigInt(amount) === 0n)
      throwInvalid(
        new Error(`entry ${id} moves no money; for a transaction, call verifyTransaction`),
      );
    return {
      paid: true,
      id,
      chain_id: this.chainId,
      sender: normalizeAccount(sender),
      recipient: normalizeAccount(recipient),
      amount: `${BigInt(amount)}`,
      reference: bytesToHex(parseHex("reference", reference, 16)),
      height,
      slot,
      ...(entry && { kind: entry.kind as RowOrigin["kind"], transaction_id: entry.transactionId }),
    };
  }

  /**
   * Resolves only if `receipt`, which is that of a transaction's id, proves that all of its
   * operations applied.
   * @throws {ReceiptError}
   */
  async verifyTransaction(receipt: Receipt): Promise<VerifiedTransaction> {
    const copy = structuredClone(receipt);
    const inclusion = await this.#checkApplied(copy);
    try {
      if (!copy.transaction) throw new Error("it holds no whole transaction");
      const transaction = normalizeUnsigned(copy.transaction);
      const { lane, lane_count: count, lane_digest: digest, operations } = transaction;
      checkHash(
        "the id of transaction",
        computeTransactionId(this.chainId, transaction),
        inclusion.id,
      );
      return {
        ...transaction,
        ...inclusion,
        lane_end: advanceLane({ lane, count, digest }, operations),
      };
    } catch (error) {
      throwInvalid(error as Error);
    }
  }

  async #checkApplied(receipt: Receipt) {
    const { height, slot } = await this.#checkReceipt(receipt).catch(throwInvalid);
    const id = normalizeKey("id", receipt.id);
    if (receipt.outcome === "paid") return { id, height: Number(height), slot: Number(slot) };
    const cause = receipt.outcome.replace("_", " ");
    throw new ReceiptError("declined", `payment ${id} was declined (${cause}), so no money moved`);
  }

  /** Returns the header of the payment's block. */
  async #checkReceipt(receipt: Receipt): Promise<BlockHeader> {
    const entry = parseEntry(receipt.payment);
    if (receipt.version !== (entry ? 2 : 1))
      throw new Error(
        `version is ${receipt.version}, expected 1 for a payment or 2 for an entry of a transaction`,
      );
    checkHash("chain_id", receipt.chain_id, this.chainId);
    checkHash(
      "id",
      receipt.id,
      entry?.id ?? computeId(encodeMessage(this.chainId, receipt.payment)),
    );
    const [header, ...descendants] = receipt.headers;
    if (!header) throw new Error("headers is empty");
    let lastRoot = computeBlockRoot(header);
    const leaf = computePaymentLeaf(receipt, entry !== undefined);
    if (!verifyBranch(leaf, receipt.payment_index, receipt.merkle_branch, header))
      throw new Error(
        "merkle_branch does not place payment and outcome under headers[0].payments_root",
      );
    for (const [index, descendant] of descendants.entries()) {
      checkHash(`headers[${index + 1}].parent_root`, descendant.parent_root, lastRoot);
      lastRoot = computeBlockRoot(descendant);
    }
    const epoch = getRoundEpoch(receipt.finality_proof.pieces[0]?.vote.target.round ?? 0);
    if (epoch < this.#checkpoint.length)
      throw new Error(
        `finality_proof is of epoch ${epoch}, before the trusted checkpoint's epoch ${this.#checkpoint.length}`,
      );
    const set = this.#sets[epoch] ?? (await this.#followHandovers(receipt.handovers ?? [], epoch));
    const { round, root } = await this.#checkProofOnce(receipt.finality_proof, set);
    if (getRoundEpoch(round) !== epoch) throw new Error("finality_proof has votes of two epochs");
    checkHash("the block of finality_proof", root, lastRoot);
    const [slot, ending] = [Number(header.slot), this.#verifiedHandovers[epoch]];
    if (ending && slot > Number(ending.header.slot))
      throw new Error(
        `finality_proof is of epoch ${epoch}, which had ended before its block's slot ${slot}`,
      );
    this.#advanceCheckpoint(slot);
    return header;
  }

  /** Trusts no epoch that had ended the retirement delay before `slot`, that of a verified block. */
  #advanceCheckpoint(slot: number): void {
    for (const handover of this.#verifiedHandovers.slice(this.#checkpoint.length)) {
      if (slot - Number(handover.header.slot) < this.#retirementDelaySlots) return;
      this.#checkpoint.push(handover);
    }
  }

  /** Verifies the unknown ones of `handovers` up to `epoch`, and returns its set. */
  #followHandovers(handovers: Handover[], epoch: number): Promise<EpochSet> {
    const result = this.#handoverQueue.then(async () => {
      // The loop also visits the sets that it appends.
      for (const set of this.#sets) {
        if (set.epoch === epoch) return set;
        const handover = [...this.#checkpoint, ...handovers].find(
          ({ change }) => change.change.epoch === set.epoch,
        );
        if (!handover || this.#sets[set.epoch + 1]) continue;
        const next = await verifyHandover(handover, set, this.chainId).catch((error) => {
          throw new Error(`the handover that ends epoch ${set.epoch} is invalid: ${error.message}`);
        });
        this.#sets.push(next);
        this.#verifiedHandovers.push(handover);
      }
      throw new Error(`handovers lacks the one that ends epoch ${this.#sets.length - 1}`);
    });
    this.#handoverQueue = Promise.allSettled([result]);
    return result;
  }

  #checkProofOnce(proof: Certificate, { validators }: EpochSet): Promise<Checkpoint> {
    const key = bytesToHex(hashParts([utf8ToBytes(JSON.stringify(proof))]));
    let checkpoint = this.#checkedProofs.get(key);
    if (!checkpoint) {
      this.proofCheckCount += 1;
      checkpoint = verifyFinalityProof(proof, this.chainId, validators);
      const [oldestKey] = this.#checkedProofs.keys();
      if (oldestKey && this.#checkedProofs.size >= MAX_CACHED_PROOFS)
        this.#checkedProofs.delete(oldestKey);
      this.#checkedProofs.set(key, checkpoint);
    }
    return checkpoint;
  }
}

let lastVerifier: { source: Genesis | string; verifier: ReceiptVerifier } | undefined;

/**
 * `ReceiptVerifier.verifyPaid`, with a verifier that is reused while `genesis` stays the same. In
 * Node.js, `genesis` may be the path of the file. The third argument is ignored.
 */
export async function verifyReceipt(
  receipt: Receipt,
  genesis: Genesis | string,
  _slotfinBinary?: string,
): Promise<VerifiedPayment> {
  const source = typeof genesis === "string" ? await readTextFile(genesis) : genesis;
  if (lastVerifier?.source !== source) {
    const verifier = new ReceiptVerifier(typeof source === "string" ? JSON.parse(source) : source);
    lastVerifier = { source, verifier };
  }
  return lastVerifier.verifier.verifyPaid(receipt);
}
