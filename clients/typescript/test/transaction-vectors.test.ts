// The format of transactions, against the vectors of the nodes' implementation.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  advanceLane,
  getLaneStart,
  type OperationInput,
  type Receipt,
  type Transaction,
  TransactionSigner,
  Wallet,
} from "../src/index.js";
import { encodeTransaction, removeSignatures } from "../src/transaction-format.js";
import { parseEntry } from "../src/verifier/entries.js";
import { computePaymentLeaf, encodeOutcome } from "../src/verifier/hashes.js";

interface Vector {
  id: string;
  message: string;
  next_lane_digest: string;
  transaction: Transaction;
  entries: { bytes: string; id: string; paid_leaf: string }[];
}

const FILE = new URL("../../../../crates/crypto/tests/transaction-vectors.json", import.meta.url);
const { chain_id: chainId, lane_names, outcomes, ...file } = JSON.parse(readFileSync(FILE, "utf8"));
const vectors: Vector[] = file.vectors;
const wallets = [0, 1, 2, 3].map(Wallet.deriveDevnet);

function decodePayment(hex: string) {
  const bytes = Buffer.from(hex, "hex");
  return {
    sender: bytes.toString("hex", 0, 32),
    recipient: bytes.toString("hex", 32, 64),
    amount: `${bytes.readBigUInt64LE(64)}`,
    expiry_slot: bytes.readUInt32LE(72),
    reference: bytes.toString("hex", 76, 92),
    signature: bytes.toString("hex", 92),
  };
}

test("signing gives the message, the id, the signatures and the digest of each vector", () => {
  assert(vectors.length > 1);
  for (const { id, message, next_lane_digest, transaction } of vectors) {
    const {
      sender,
      expiry_slot,
      operations,
      lane,
      lane_count: count,
      lane_digest: digest,
    } = transaction;
    const unsigned = removeSignatures(transaction);
    const signer = new TransactionSigner(
      sender,
      wallets.filter(({ account }) => unsigned.signers.includes(account)),
    );
    assert.equal(bytesToHex(encodeTransaction(chainId, unsigned)), message);
    assert.deepEqual(
      signer.signOperations(chainId, expiry_slot, operations, { lane, count, digest }),
      { id, transaction },
    );
    assert.equal(advanceLane({ lane, count, digest }, operations).digest, next_lane_digest);
  }
  for (const [name, lane] of Object.entries(lane_names))
    assert.equal(getLaneStart(name).lane, lane);
});

test("case, spaces and Unicode forms do not change a lane", () => {
  assert.deepEqual(getLaneStart("\u0085 MA\u0308RZ\n"), getLaneStart("m\u00e4rz"));
});

test("entries give their ids and their leaves", () => {
  for (const { entries } of vectors) {
    for (const { bytes, id, paid_leaf } of entries) {
      const payment = decodePayment(bytes);
      assert.equal(parseEntry(payment)?.id, id);
      assert.equal(
        bytesToHex(computePaymentLeaf({ payment, outcome: "paid" } as Receipt, true)),
        paid_leaf,
      );
    }
  }
  for (const { byte, fields } of outcomes) assert.equal(encodeOutcome(fields), byte);
  assert.throws(
    () => encodeOutcome({ outcome: "paid", operation_index: 0 } as Receipt),
    RangeError,
  );
});

test("an invalid operation is refused with its cause", () => {
  const [wallet, reference] = [Wallet.deriveDevnet(0), "00".repeat(16)];
  const transfer = { type: "transfer", recipient: wallet.address, amount: 1n, reference } as const;
  const cases: [unknown[], RegExp][] = [
    [[], /needs an operation/],
    [Array(63).fill(transfer), /65 entries/],
    [[{ ...transfer, amount: 0n }], /amount is 0/],
    [[{ ...transfer, amount: 1.5 }], /amount is 1.5/],
    [[{ ...transfer, type: "swap" }], /type is "swap"/],
    [[{ ...transfer, recipient: "02".repeat(32) }], /not a valid Ed25519 public key/],
    [[{ type: "set_frozen", account: wallet.account, is_frozen: "false" }], /not a boolean/],
    [[{ type: "set_signers", keys: [wallet.account], threshold: 2 }], /threshold is 2/],
    [[{ type: "set_signers", keys: [wallet.account, wallet.address], threshold: 1 }], /distinct/],
  ];
  for (const [operations, expected] of cases)
    assert.throws(
      () =>
        TransactionSigner.from(wallet).signOperations(chainId, 15, operations as OperationInput[]),
      expected,
    );
});
