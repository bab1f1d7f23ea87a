// Offline verification of receipts. Genesis is the only trusted input.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { readTextFile } from "#platform";
import { normalizeAccount } from "../account.js";
import { ReceiptError } from "../errors.js";
import { normalizeKey, parseHex } from "../hex.js";
import { computeId, encodeMessage } from "../payment-format.js";
import type {
  BlockHeader,
  Certificate,
  Checkpoint,
  Genesis,
  Hex,
  PaymentBody,
  Receipt,
} from "../types.js";
import { verifyFinalityProof } from "./finality-proof.js";
import {
  computeBlockRoot,
  computeChainId,
  computePaymentLeaf,
  hashParts,
  verifyBranch,
} from "./hashes.js";
import { ValidatorSet } from "./validator-set.js";

/** More than the blocks of a day. */
const MAX_CACHED_PROOFS = 50_000;

export interface VerifiedPayment extends Omit<PaymentBody, "expiry_slot"> {
  paid: true;
  id: Hex;
  chain_id: Hex;
  height: number;
  slot: number;
}

function checkHash(name: string, actual: Hex, expected: Hex): void {
  if (normalizeKey(name, actual) !== expected)
    throw new Error(`${name} is ${actual}, expected ${expected}`);
}

/**
 * Verifies the receipts of one chain. Reuse it: it decodes each validator's key once, and checks a
 * finality proof once for all receipts of a block.
 */
export class ReceiptVerifier {
  readonly chainId: Hex;
  /** How often a finality proof was checked, which is the expensive step. */
  proofCheckCount = 0;
  readonly #validators: ValidatorSet;
  /** By the hash of the proof, oldest first. */
  readonly #checkedProofs = new Map<Hex, Promise<Checkpoint>>();

  /** `genesis` is the parsed `genesis.json` of the running network, from a source that you trust. */
  constructor(genesis: Genesis) {
    this.chainId = computeChainId(genesis);
    this.#validators = new ValidatorSet(genesis.validators);
  }

  /**
   * Resolves only if `receipt` proves that money moved. The caller must compare the recipient,
   * amount and reference of the result with its order.
   * @throws {ReceiptError}
   */
  async verifyPaid(receipt: Receipt): Promise<VerifiedPayment> {
    // A copy, so that the checked values cannot change while the proof is checked.
    const copy = structuredClone(receipt);
    const { height, slot } = await this.#checkReceipt(copy).catch((error) => {
      throw new ReceiptError("invalid_receipt", error.message);
    });
    const [id, { sender, recipient, amount, reference }] = [
      normalizeKey("id", copy.id),
      copy.payment,
    ];
    if (copy.outcome !== "paid")
      throw new ReceiptError(
        "declined",
        `payment ${id} was declined for insufficient funds, so no money moved`,
      );
    return {
      paid: true,
      id,
      chain_id: this.chainId,
      sender: normalizeAccount(sender),
      recipient: normalizeAccount(recipient),
      amount: `${BigInt(amount)}`,
      reference: bytesToHex(parseHex("reference", reference, 16)),
      height: Number(height),
      slot: Number(slot),
    };
  }

  /** Returns the header of the payment's block. */
  async #checkReceipt(receipt: Receipt): Promise<BlockHeader> {
    if (receipt.version !== 1) throw new Error(`version is ${receipt.version}, expected 1`);
    checkHash("chain_id", receipt.chain_id, this.chainId);
    checkHash("id", receipt.id, computeId(encodeMessage(this.chainId, receipt.payment)));
    const [header, ...descendants] = receipt.headers;
    if (!header) throw new Error("headers is empty");
    let lastRoot = computeBlockRoot(header);
    const leaf = computePaymentLeaf(receipt.payment, receipt.outcome);
    if (!verifyBranch(leaf, receipt.payment_index, receipt.merkle_branch, header))
      throw new Error(
        "merkle_branch does not place payment and outcome under headers[0].payments_root",
      );
    for (const [index, descendant] of descendants.entries()) {
      checkHash(`headers[${index + 1}].parent_root`, descendant.parent_root, lastRoot);
      lastRoot = computeBlockRoot(descendant);
    }
    const checkpoint = await this.#checkProofOnce(receipt.finality_proof);
    checkHash("the block of finality_proof", checkpoint.root, lastRoot);
    return header;
  }

  #checkProofOnce(proof: Certificate): Promise<Checkpoint> {
    const key = bytesToHex(hashParts([utf8ToBytes(JSON.stringify(proof))]));
    let checkpoint = this.#checkedProofs.get(key);
    if (!checkpoint) {
      this.proofCheckCount += 1;
      checkpoint = verifyFinalityProof(proof, this.chainId, this.#validators);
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
