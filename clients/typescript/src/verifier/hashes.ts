// The chain id, block roots and Merkle branches. docs/api.md gives their formulas.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, normalizeKey, parseHex } from "../hex.js";
import { encodeBody } from "../payment-format.js";
import type { BlockHeader, Genesis, Hex, Receipt, Validator } from "../types.js";

const BASE_PROTOCOL_VERSION = 5;
const DEFAULT_SLOT_DURATION_MS = 4_000;
const MAX_CLOCK_SKEW_MS = 1_000;
const MAX_EXPIRY_SLOTS = 150;
/** In the order of their numbers. */
const PROVER_PROFILES = ["reference", "leanvm", "leanmultisig", "test"];
/** By their byte. */
const OUTCOMES = ["paid", "insufficient_funds", "frozen", "unauthorized", "lane_conflict"];
/** The upper two bits of the byte of an outcome with an operation's index, from 1. */
const OPERATION_OUTCOMES = ["insufficient_funds", "frozen", "supply_overflow"];

export function hashParts(parts: Uint8Array[]): Uint8Array {
  return parts.reduce((hasher, part) => hasher.update(part), sha256.create()).digest();
}

export function checkHash(name: string, actual: Hex, expected: Hex): void {
  if (normalizeKey(name, actual) !== expected)
    throw new Error(`${name} is ${actual}, expected ${expected}`);
}

function getVariantIndex(name: string, value: string, variants: string[]): number {
  if (variants.includes(value)) return variants.indexOf(value);
  throw new RangeError(`${name} is ${JSON.stringify(value)}, expected ${variants.join(" or ")}`);
}

export function encodeValidator(validator: Validator): Uint8Array[] {
  return [
    parseHex("public_key", validator.public_key, 96),
    parseHex("proof_of_possession", validator.proof_of_possession, 48),
    encodeInteger("stake", validator.stake, 8),
    encodeInteger("node", validator.node, 4),
  ];
}

export function computeChainId(genesis: Genesis): Hex {
  const parameters = {
    format_version: genesis.format_version,
    genesis_time_ms: genesis.genesis_time_ms,
    slot_duration_ms: genesis.slot_duration_ms ?? DEFAULT_SLOT_DURATION_MS,
    max_clock_skew_ms: MAX_CLOCK_SKEW_MS,
    max_expiry_slots: MAX_EXPIRY_SLOTS,
    prover_profile: getVariantIndex("prover_profile", genesis.prover_profile, PROVER_PROFILES),
    max_block_payments: genesis.max_block_payments,
    account_count: genesis.account_count,
    node_count: genesis.nodes.length,
    validator_count: genesis.validators.length,
  };
  const limitNames = ["max_accounts", "max_new_accounts_per_slot", "max_unexpired_ids"] as const;
  const hashedLimitNames = limitNames.some((name) => genesis[name]) ? limitNames : [];
  const version = genesis.protocol_version ?? BASE_PROTOCOL_VERSION;
  return bytesToHex(
    hashParts([
      utf8ToBytes("slotfin/genesis/v1"),
      ...Object.entries(parameters).map(([name, value]) => encodeInteger(name, value, 8)),
      parseHex("accounts_hash", genesis.accounts_hash, 32),
      ...genesis.nodes.map((node) => parseHex("identity", node.identity, 32)),
      ...genesis.validators.flatMap(encodeValidator),
      ...hashedLimitNames.map((name) => encodeInteger(name, genesis[name] ?? 0, 8)),
      ...(version === BASE_PROTOCOL_VERSION ? [] : [encodeInteger("protocol_version", version, 8)]),
    ]),
  );
}

export function computeBlockRoot(header: BlockHeader): Hex {
  return bytesToHex(
    hashParts([
      utf8ToBytes("slotfin/block/v1"),
      encodeInteger("slot", header.slot, 8),
      encodeInteger("height", header.height, 8),
      parseHex("parent_root", header.parent_root, 32),
      encodeInteger("proposer", header.proposer, 4),
      encodeInteger("payment_count", header.payment_count, 4),
      parseHex("payments_root", header.payments_root, 32),
      parseHex("parent_state_root", header.parent_state_root, 32),
    ]),
  );
}

export function encodeOutcome({ outcome, operation_index: index }: Receipt): number {
  if (index === undefined) return getVariantIndex("outcome", outcome, OUTCOMES);
  if ((index & 63) !== index) throw new RangeError(`operation_index is ${index}, expected 0 to 63`);
  return ((getVariantIndex("outcome", outcome, OPERATION_OUTCOMES) + 1) << 6) | index;
}

export function computePaymentLeaf(receipt: Receipt, isEntry: boolean): Uint8Array {
  return hashParts([
    Uint8Array.of(isEntry ? 3 : 0),
    encodeBody(receipt.payment),
    parseHex("signature", receipt.payment.signature, 64),
    Uint8Array.of(encodeOutcome(receipt)),
  ]);
}

/** Whether `branch` places `leaf` at `leafIndex` under the `payments_root` of `header`. */
export function verifyBranch(
  leaf: Uint8Array,
  leafIndex: number,
  branch: Hex[],
  header: BlockHeader,
): boolean {
  if (leafIndex >>> 0 !== leafIndex || leafIndex >= header.payment_count) return false;
  const siblings = branch.map((hash) => parseHex("merkle_branch", hash, 32));
  let [node, index] = [leaf, leafIndex];
  for (let width = header.payment_count >>> 0; width > 1; width = Math.ceil(width / 2)) {
    // An unpaired node moves up unchanged.
    if (index % 2 === 1 || index + 1 < width) {
      const sibling = siblings.shift();
      if (!sibling) return false;
      node = hashParts([
        Uint8Array.of(1),
        ...(index % 2 === 1 ? [sibling, node] : [node, sibling]),
      ]);
    }
    index >>>= 1;
  }
  return (
    siblings.length === 0 &&
    bytesToHex(node) === normalizeKey("payments_root", header.payments_root)
  );
}
