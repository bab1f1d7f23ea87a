import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Wallet } from "../src/index.js";

const CHAIN_ID = "11".repeat(32);
const wallet = Wallet.deriveDevnet(0);
const transfer = {
  recipient: Wallet.deriveDevnet(1).account,
  amount: 1250n,
  reference: "22".repeat(16),
};

test("signing reproduces the test vector of docs/api.md", () => {
  const manual = readFileSync(new URL("../../../../docs/api.md", import.meta.url), "utf8");
  const expected = /^sender +(\w+)\nid +(\w+)\nsignature +(\w+)$/m.exec(manual)?.slice(1);
  const { id, payment } = wallet.signPayment(CHAIN_ID, transfer, 1042);
  assert.deepEqual([payment.sender, id, payment.signature], expected);
});

test("hex is normalized, and the largest amount is exact", () => {
  const recipient = `0x${transfer.recipient.toUpperCase()}`;
  const { payment } = wallet.signPayment(CHAIN_ID, { recipient, amount: 2n ** 64n - 1n }, 1);
  assert.deepEqual(
    [payment.recipient, payment.amount],
    [transfer.recipient, "18446744073709551615"],
  );
});

test("an invalid value is refused by name", () => {
  for (const change of [
    { amount: 0n },
    { amount: 2n ** 64n },
    { recipient: "zz".repeat(32) },
    { reference: "" },
  ]) {
    const expected = new RegExp(`${Object.keys(change)} is`);
    assert.throws(() => wallet.signPayment(CHAIN_ID, { ...transfer, ...change }, 1), expected);
  }
  for (const expirySlot of [-1, 1.5, 2 ** 32, NaN]) {
    assert.throws(() => wallet.signPayment(CHAIN_ID, transfer, expirySlot), /expirySlot is/);
  }
});
