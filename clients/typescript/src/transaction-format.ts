// The signed bytes and the id of a transaction, and the digest of a lane. docs/transactions.md has
// the formulas.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkPublicKeys } from "#platform";
import { normalizeAccount, parseAccount } from "./account.js";
import { encodeInteger, normalizeKey, parseAmount, parseHex, parseInteger } from "./hex.js";
import type {
  Hex,
  LanePosition,
  Operation,
  OperationInput,
  Transaction,
  TransactionBody,
  UnsignedTransaction,
} from "./types.js";

export const MAX_TRANSACTION_ENTRIES = 64;
export const MAX_SIGNER_KEYS = 8;
/** The position of a transaction that has no lane. */
export const NO_LANE: LanePosition = { lane: "00".repeat(16), count: 0, digest: "00".repeat(32) };
/** By the byte that starts an operation's encoding, and that gives an entry's kind. */
export const ENTRY_KINDS = [
  "header",
  "transfer",
  "set_signers",
  "mint",
  "burn",
  "set_frozen",
  "seize",
  "signer_key",
  "signature",
] as const;
const MESSAGE_PREFIX = utf8ToBytes("\x16slotfin/transaction/v1");

/** The form of `input` in JSON. @throws {RangeError} */
export function normalizeOperation(input: OperationInput): Operation {
  const toKey = (name: string, account: string) => bytesToHex(parseAccount(name, account));
  if (input.type === "set_signers") {
    const [keys, { threshold }] = [input.keys.map((key) => toKey("keys", key)).sort(), input];
    if (new Set(keys).size !== keys.length || keys.length > MAX_SIGNER_KEYS)
      throw new RangeError(`keys must be 1 to ${MAX_SIGNER_KEYS} distinct accounts`);
    if (!Number.isInteger(threshold) || threshold < 1 || threshold > keys.length)
      throw new RangeError(`threshold is ${threshold}, expected 1 to ${keys.length}`);
    return { type: input.type, keys, threshold };
  }
  if (input.type === "set_frozen") {
    if (typeof input.is_frozen !== "boolean") throw new RangeError("is_frozen is not a boolean");
    return {
      type: input.type,
      account: toKey("account", input.account),
      is_frozen: input.is_frozen,
    };
  }
  const money = {
    amount: `${parseAmount("amount", input.amount)}`,
    reference: bytesToHex(parseHex("reference", input.reference, 16)),
  };
  switch (input.type) {
    case "transfer":
      return { type: input.type, recipient: toKey("recipient", input.recipient), ...money };
    case "seize":
      return { type: input.type, account: toKey("account", input.account), ...money };
    case "mint":
    case "burn":
      return { type: input.type, ...money };
    default:
      throw new RangeError(
        `type is ${JSON.stringify((input as Operation).type)}, expected an operation`,
      );
  }
}

/** `normalizeOperation` for each. Also refuses a recipient or a new signer that is no valid public key. */
export function checkOperations(inputs: readonly OperationInput[]): Operation[] {
  const operations = inputs.map(normalizeOperation);
  const keys = operations.flatMap((operation) =>
    "recipient" in operation ? [operation.recipient] : "keys" in operation ? operation.keys : [],
  );
  const invalidKey = keys[checkPublicKeys(keys.map(hexToBytes)).indexOf(false)];
  if (invalidKey)
    throw new RangeError(`${invalidKey} is not a valid Ed25519 public key, so no wallet has it`);
  return operations;
}

function normalizeBody(body: TransactionBody, signerCount: number): TransactionBody {
  const operations = body.operations.map(normalizeOperation);
  checkSize(operations, signerCount);
  return {
    sender: normalizeAccount(body.sender),
    expiry_slot: Number(parseInteger("expiry_slot", body.expiry_slot)),
    lane: bytesToHex(parseHex("lane", body.lane, 16)),
    lane_count: Number(parseInteger("lane_count", body.lane_count)),
    lane_digest: normalizeKey("lane_digest", body.lane_digest),
    operations,
  };
}

/** A copy with only the signed fields, in their canonical form and within the size limit. */
export function normalizeUnsigned(unsigned: UnsignedTransaction): UnsignedTransaction {
  const signers = unsigned.signers.map(normalizeAccount);
  return { ...normalizeBody(unsigned, signers.length), signers };
}

/** Like `normalizeUnsigned`. */
export function normalizeTransaction(transaction: Transaction): Transaction {
  const signatures = transaction.signatures.map(({ key, signature }) => ({
    key: normalizeAccount(key),
    signature: bytesToHex(parseHex("signature", signature, 64)),
  }));
  return { ...normalizeBody(transaction, signatures.length), signatures };
}

export function removeSignatures({ signatures, ...body }: Transaction): UnsignedTransaction {
  return { ...body, signers: signatures.map(({ key }) => key) };
}

function checkSize(operations: readonly Operation[], signerCount: number): void {
  const entryCount = countEntries(operations, signerCount);
  if (operations.length === 0 || signerCount === 0)
    throw new RangeError("a transaction needs an operation and a signer");
  if (entryCount > MAX_TRANSACTION_ENTRIES)
    throw new RangeError(
      `the transaction has ${entryCount} entries, expected at most ${MAX_TRANSACTION_ENTRIES}`,
    );
}

function encodeOperation(operation: Operation): Uint8Array {
  const kind = Uint8Array.of(ENTRY_KINDS.indexOf(operation.type));
  if (operation.type === "set_signers") {
    const { keys, threshold } = operation;
    return concatBytes(kind, Uint8Array.of(threshold, keys.length), ...keys.map(hexToBytes));
  }
  if (operation.type === "set_frozen")
    return concatBytes(
      kind,
      hexToBytes(operation.account),
      Uint8Array.of(Number(operation.is_frozen)),
    );
  const account =
    "recipient" in operation
      ? operation.recipient
      : "account" in operation
        ? operation.account
        : "";
  const amount = encodeInteger("amount", operation.amount, 8);
  return concatBytes(kind, hexToBytes(account), amount, hexToBytes(operation.reference));
}

function countEntries(operations: readonly Operation[], signerCount: number): number {
  const keyCounts = operations.map((operation) =>
    "keys" in operation ? operation.keys.length : 0,
  );
  return keyCounts.reduce((sum, count) => sum + 1 + count, 1 + signerCount);
}

/** The longest prefix of `operations` that fits one transaction, but at least one operation. */
export function takePrefix(operations: readonly Operation[], signerCount: number): Operation[] {
  const prefix = operations.slice(0, Math.max(1, MAX_TRANSACTION_ENTRIES - 1 - signerCount));
  while (prefix.length > 1 && countEntries(prefix, signerCount) > MAX_TRANSACTION_ENTRIES)
    prefix.pop();
  return prefix;
}

/** The bytes that each signer signs. `transaction.operations` are normalized. */
export function encodeTransaction(chainId: Hex, transaction: UnsignedTransaction): Uint8Array {
  const { operations, signers } = transaction;
  checkSize(operations, signers.length);
  return concatBytes(
    MESSAGE_PREFIX,
    parseHex("chainId", chainId, 32),
    parseAccount("sender", transaction.sender),
    encodeInteger("expiry_slot", transaction.expiry_slot, 4),
    parseHex("lane", transaction.lane, 16),
    encodeInteger("lane_count", transaction.lane_count, 8),
    parseHex("lane_digest", transaction.lane_digest, 32),
    Uint8Array.of(signers.length),
    ...signers.toSorted().map((key) => parseAccount("signers", key)),
    Uint8Array.of(operations.length),
    ...operations.map(encodeOperation),
  );
}

function createId(expirySlot: number, message: Uint8Array): Hex {
  const prefix = encodeInteger("expiry_slot", expirySlot, 4).reverse();
  return bytesToHex(concatBytes(prefix, sha256(message).slice(0, 28)));
}

export function computeTransactionId(chainId: Hex, transaction: UnsignedTransaction): Hex {
  return createId(transaction.expiry_slot, encodeTransaction(chainId, transaction));
}

/** The id of the entry at `index`. A transaction of transfers has the row of operation `i` at `i + 1`. */
export function deriveEntryId(transactionId: Hex, index: number): Hex {
  const id = parseHex("transactionId", transactionId, 32);
  if (index === 0) return bytesToHex(id);
  const message = concatBytes(utf8ToBytes("slotfin/entry/v1"), id, Uint8Array.of(index));
  return createId(Number.parseInt(bytesToHex(id.slice(0, 4)), 16), message);
}

function normalizeLaneName(name: string): string {
  // `trim` has another set of spaces than Rust.
  const trimmedName = name.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "");
  return trimmedName.toLowerCase().normalize("NFC");
}

/** The spelling that `name` shares with its upper and lower case, also with the Turkish ones. */
export function foldCase(name: string): string {
  const folded = normalizeLaneName(name).toUpperCase().toLowerCase();
  return normalizeLaneName(folded.replaceAll("i\u0307", "i"));
}

/** The parts of a folded name, with what else the lower case of `ß`, `ı` and `İ` can have for them. */
const UNFOLDINGS = [
  ["ss", "\u00df"],
  ["i", "\u0131"],
  ["i", "i\u0307"],
] as const;
/** All spellings of a name with five letters `i`. */
const MAX_SPELLING_COUNT = 243;

/** The normalized names that fold to `foldedName`: itself, and then by their number of replacements. */
export function listSpellings(foldedName: string): string[] {
  // Each has the offset after its last replacement. The loop also visits those that it appends.
  const spellings: [string, number][] = [[foldedName, 0]];
  for (const [name, firstOffset] of spellings) {
    for (let offset = firstOffset; offset < name.length; offset++) {
      for (const [part, replacement] of UNFOLDINGS) {
        if (!name.startsWith(part, offset) || spellings.length === MAX_SPELLING_COUNT) continue;
        const spelling = name.slice(0, offset) + replacement + name.slice(offset + part.length);
        spellings.push([spelling, offset + replacement.length]);
      }
    }
  }
  return spellings.map(([name]) => name);
}

/**
 * The start of the lane called `name`. Like `--name`, it is trimmed, and converted to lower case and
 * to one Unicode form. For a name that a person types, use `Client.getLaneStart`.
 */
export function getLaneStart(name: string): LanePosition {
  const normalizedName = normalizeLaneName(name);
  return {
    ...NO_LANE,
    lane: bytesToHex(sha256(utf8ToBytes(`slotfin/lane/v1${normalizedName}`)).slice(0, 16)),
  };
}

/** The position after `operations` have applied at `position`. */
export function advanceLane(
  position: LanePosition,
  operations: readonly OperationInput[],
): LanePosition {
  const digest = operations.reduce(
    (digest, operation) =>
      sha256(concatBytes(digest, encodeOperation(normalizeOperation(operation)))),
    parseHex("digest", position.digest, 32),
  );
  return {
    lane: position.lane,
    count: position.count + operations.length,
    digest: bytesToHex(digest),
  };
}

/** The fields of a transaction of `sender` at `position`. */
export function formatPosition(sender: Hex, { lane, count, digest }: LanePosition) {
  return { sender, lane, lane_count: count, lane_digest: digest };
}
