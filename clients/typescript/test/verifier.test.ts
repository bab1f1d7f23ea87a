// The native verifier, on a receipt that the Rust code wrote and on proofs of other shapes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { type PartialCertificate, type Receipt, ReceiptVerifier, type Vote } from "../src/index.js";
import { hashVote, verifyFinalityProof } from "../src/verifier/finality-proof.js";
import { ValidatorSet } from "../src/verifier/validator-set.js";
import { listMutations, readFixture } from "./fixtures.js";

test("a receipt verifies with one check of its proof, and no changed copy does", async () => {
  const [verifier, receipt] = [
    new ReceiptVerifier(readFixture("version-1/genesis.json")),
    readFixture("version-1/receipt.json"),
  ];
  const results = await Promise.all([1, 2, 3].map(() => verifier.verifyPaid(receipt)));
  assert.deepEqual(
    results.map(({ amount }) => amount),
    Array(3).fill(receipt.payment.amount),
  );
  assert.equal(verifier.proofCheckCount, 1);
  for (const [path, mutation] of listMutations(receipt)) {
    // A proof's depth is not signed.
    if (path.endsWith("/depth")) continue;
    await assert.rejects(
      verifier.verifyPaid(mutation as Receipt),
      { code: "invalid_receipt" },
      path,
    );
  }
});

test("a proof needs two thirds of stake for one finalizing vote", async () => {
  const [chainId, root, otherRoot] = ["11".repeat(32), "aa".repeat(32), "bb".repeat(32)];
  // Validator `i` has the secret key `i + 1`.
  const validators = new ValidatorSet(
    ["1", "1", "1", "3"].map((stake, index) => ({
      stake,
      node: index,
      public_key: bls12_381.G2.Point.BASE.multiply(BigInt(index + 1)).toHex(),
    })),
  );
  const createVote = (sourceRound: number, targetRound: number, targetRoot = root): Vote => ({
    source: { round: sourceRound, root },
    target: { round: targetRound, root: targetRoot },
  });
  const signVote = (vote: Vote, secretKey: number) =>
    hashVote(chainId, vote).multiply(BigInt(secretKey)).toHex();
  const createRaw = (vote: Vote, ...signers: number[]): PartialCertificate => ({
    vote,
    signers: `0${signers.reduce((bits, index) => bits | (1 << index), 0).toString(16)}`.padEnd(
      16,
      "0",
    ),
    evidence: { raw: signers.map((index) => signVote(vote, index + 1)) },
  });
  const verify = (...pieces: PartialCertificate[]) =>
    verifyFinalityProof({ pieces }, chainId, validators);
  const confirm = createVote(8, 9);
  const proof = {
    depth: 1,
    signature: signVote(confirm, 1 + 3 * 4),
    repeats: [{ validator: 3, extra_count: 2 }],
  };
  for (const pieces of [
    [createRaw(confirm, 0, 3)],
    [createRaw(confirm, 3), createRaw(confirm, 2, 3)],
    [createRaw(createVote(8, 10, otherRoot), 1, 3)],
    [{ ...createRaw(confirm, 0, 3), evidence: { proof } }],
  ]) {
    assert.deepEqual(await verify(...pieces), confirm.source);
  }
  for (const pieces of [
    [],
    [createRaw(confirm, 0, 1, 2)],
    [createRaw(confirm, 3), createRaw(confirm, 3)],
    [createRaw(createVote(8, 10), 3), createRaw(createVote(8, 10, otherRoot), 0)],
    [createRaw(createVote(8, 12), 0, 3)],
    [createRaw(createVote(9, 10), 0, 3)],
    [createRaw(createVote(8, 9, otherRoot), 0, 3)],
  ]) {
    await assert.rejects(verify(...pieces), /no finalizing vote/);
  }
  const { evidence } = createRaw(confirm, 3);
  await assert.rejects(verify({ ...createRaw(confirm, 0, 3), evidence }), /invalid signature/);
});

const CASES_FILE = new URL("../../../finality-proof-cases.json", import.meta.url);
const { chain_id, validators, cases } = JSON.parse(readFileSync(CASES_FILE, "utf8"));
for (const { name, proof, is_valid } of cases) {
  test(name, async () => {
    const verification = verifyFinalityProof(proof, chain_id, new ValidatorSet(validators));
    await (is_valid ? verification : assert.rejects(verification, /invalid signature/));
  });
}
