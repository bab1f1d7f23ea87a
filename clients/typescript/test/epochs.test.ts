// The native verifier, on the receipts of a chain that took two changes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Certificate, type Handover, type Receipt, ReceiptVerifier } from "../src/index.js";
import { hashVote } from "../src/verifier/finality-proof.js";
import { computeBlockRoot } from "../src/verifier/hashes.js";
import { verifyIdentitySignature } from "../src/verifier/identity-signature.js";
import { listMutations, readFixture } from "./fixtures.js";

const genesis = readFixture("version-1/genesis.json");
const checkpoint: [Handover] = readFixture("epochs/checkpoint.json");
const receipts: [Receipt, Receipt, Receipt] = [
  readFixture("version-1/receipt.json"),
  readFixture("epochs/receipt-1.json"),
  readFixture("epochs/receipt-2.json"),
];

test("receipts of every epoch verify from genesis, in any order and concurrently", async () => {
  const verifier = new ReceiptVerifier(genesis);
  const results = await Promise.all(
    [...receipts].reverse().map((receipt) => verifier.verifyPaid(receipt)),
  );
  assert.deepEqual(
    results.map(({ amount }) => amount),
    ["7", "7", "4000"],
  );
  assert.equal(verifier.knownEpoch, 2);
  await verifier.verifyPaid({ ...receipts[2], handovers: [] });
});

test("a checkpoint replaces its handovers and excludes earlier epochs", async () => {
  const shortReceipt = { ...receipts[2], handovers: receipts[2].handovers?.slice(1) ?? [] };
  await assert.rejects(new ReceiptVerifier(genesis).verifyPaid(shortReceipt), /that ends epoch 0/);
  const verifier = new ReceiptVerifier(genesis, checkpoint);
  await verifier.verifyPaid(shortReceipt);
  await assert.rejects(verifier.verifyPaid(receipts[0]), /before the trusted checkpoint/);
});

test("a checked handover joins the checkpoint once a block is the retirement delay later", async () => {
  const [header, handover] = [receipts[1].headers[0], checkpoint[0]];
  const ageMs = (Number(header?.slot) - Number(handover.header.slot)) * 4_000;
  const earlyVerifier = new ReceiptVerifier(genesis, [], { retirementDelayMs: ageMs + 1 });
  await earlyVerifier.verifyPaid(receipts[1]);
  await earlyVerifier.verifyPaid(receipts[0]);
  assert.equal(earlyVerifier.trustedEpoch, 0);

  const verifier = new ReceiptVerifier(genesis, [], { retirementDelayMs: ageMs });
  await verifier.verifyPaid(receipts[1]);
  for (const item of [verifier, new ReceiptVerifier(genesis, verifier.exportCheckpoint())]) {
    await assert.rejects(item.verifyPaid(receipts[0]), /before the trusted checkpoint/);
    await item.verifyPaid(receipts[2]);
  }
});

test("a checkpoint must start at genesis, so that no receipt supplies one of its handovers", () => {
  const laterHandovers = receipts[2].handovers?.slice(1);
  assert.throws(() => new ReceiptVerifier(genesis, laterHandovers), /ends epoch 1, expected 0/);
});

test("no changed copy of a handover verifies, or affects a later receipt", async () => {
  const verifier = new ReceiptVerifier(genesis);
  for (const [path, handovers] of listMutations(checkpoint)) {
    // A proof's depth is not signed.
    if (path.endsWith("/depth")) continue;
    const receipt = { ...receipts[1], handovers: handovers as Handover[] };
    await assert.rejects(verifier.verifyPaid(receipt), { code: "invalid_receipt" }, path);
  }
  await verifier.verifyPaid(receipts[1]);
});

/** A proof by `north` (validators 0 to 2) and `east` (5 and 6) with the numbering of epoch 1. */
function signAsNewSet(root: string, round: number): Certificate {
  const vote = { source: { round, root }, target: { round: round + 1, root } };
  const raw = ["version-1/north.key.json", "epochs/east.key.json"]
    .flatMap((name): string[] => readFixture(name).validator_keys)
    .map((key) =>
      hashVote(receipts[0].chain_id, vote)
        .multiply(BigInt(`0x${key}`))
        .toHex(),
    );
  return { pieces: [{ vote, signers: "67".padEnd(16, "0"), evidence: { raw } }] };
}

test("descendant headers do not let a new set certify itself", async () => {
  const [handover] = checkpoint;
  const [header = handover.header] = receipts[1].headers;
  const terminal = { ...handover.header, parent_root: computeBlockRoot(header) };
  const descendant = { ...header, parent_root: computeBlockRoot(terminal) };
  const finality_proof = signAsNewSet(computeBlockRoot(descendant), 2 ** 32 + 8);
  const receipt = { ...receipts[1], headers: [header, terminal, descendant], finality_proof };
  const terminalProofs = [6, 2 ** 32 + 6].map((round) =>
    signAsNewSet(computeBlockRoot(terminal), round),
  );
  const verifier = new ReceiptVerifier(genesis);
  for (const proof of [finality_proof, handover.finality_proof, ...terminalProofs]) {
    const handovers = [{ ...handover, header: terminal, finality_proof: proof }];
    await assert.rejects(verifier.verifyPaid({ ...receipt, handovers }), /ends epoch 0 is invalid/);
  }
  // The same signatures count once the old set has really handed over.
  await verifier.verifyPaid(receipt);
});

test("approvals are valid exactly if the nodes accept them", () => {
  for (const { name, signature, key, is_valid } of readFixture("identity-signatures.json")) {
    const [signatureBytes, keyBytes] = [Buffer.from(signature, "hex"), Buffer.from(key, "hex")];
    assert.equal(
      verifyIdentitySignature(signatureBytes, new Uint8Array(32), keyBytes),
      is_valid,
      name,
    );
  }
});

test("poisoned and oversized proofs get the verdicts of the Rust verifier", async () => {
  for (const { name, finality_proof, error } of readFixture("altered-proofs.json")) {
    const receipt = readFixture("6266c6c/receipt.json");
    receipt.handovers[0].finality_proof = finality_proof;
    const result = new ReceiptVerifier(readFixture("6266c6c/genesis.json")).verifyPaid(receipt);
    await (error ? assert.rejects(result, new RegExp(error), name) : result);
  }
});
