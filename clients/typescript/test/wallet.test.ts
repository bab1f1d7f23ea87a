import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { formatAddress, normalizeAccount, Wallet } from "../src/index.js";
import * as native from "../src/platform/node.js";
import * as portable from "../src/platform/portable.js";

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
    { recipient: "00".repeat(32) },
    { recipient: `${wallet.address}q` },
    { reference: "" },
  ]) {
    const expected = new RegExp(`${Object.keys(change)} is`);
    assert.throws(() => wallet.signPayment(CHAIN_ID, { ...transfer, ...change }, 1), expected);
  }
  for (const expirySlot of [-1, 1.5, 2 ** 32, NaN]) {
    assert.throws(() => wallet.signPayment(CHAIN_ID, transfer, expirySlot), /expirySlot is/);
  }
});

test("an address matches docs/api.md, and every mistyped character is detected", () => {
  const manual = readFileSync(new URL("../../../../docs/api.md", import.meta.url), "utf8");
  const address = formatAddress(wallet.account);
  assert.equal(/^address +(\w+)$/m.exec(manual)?.[1], address);
  assert.equal(normalizeAccount(` ${address.toUpperCase()}\n`), wallet.account);
  for (const [index, character] of [...address].entries()) {
    const mistyped =
      address.slice(0, index) + (character === "q" ? "p" : "q") + address.slice(index + 1);
    assert.throws(() => normalizeAccount(mistyped), RangeError);
  }
});

test("both platforms sign alike and accept the same public keys", () => {
  const keys = Array.from({ length: 320 }, (_, index) =>
    createHash("sha256").update(`${index}`).digest(),
  );
  keys.push(...ED25519_TORSION_SUBGROUP.map((text) => Buffer.from(text, "hex")));
  // The y coordinates from 0 to 18, and their encodings above the field's order.
  for (let y = 0; y < 19; y++) {
    keys.push(
      Buffer.from([y, ...Array(31).fill(0)]),
      Buffer.from([0xed + y, ...Array(31).fill(0xff)]),
    );
  }
  const validKeys = native.checkPublicKeys(keys).filter(Boolean);
  assert.deepEqual(native.checkPublicKeys(keys), portable.checkPublicKeys(keys));
  assert(validKeys.length > 10 && validKeys.length < 40, `${validKeys.length} keys are valid`);

  const [first, second] = [native, portable].map((platform) => {
    const key = platform.createSigningKey(new Uint8Array(32));
    return Buffer.concat([key.publicKey, key.signMessage(Uint8Array.of(1))]);
  });
  assert.deepEqual(first, second);
});

test("signing many payments equals signing each, and refuses any invalid recipient", async () => {
  const transfers = [1, 2, 3].map((index) => ({
    recipient: Wallet.deriveDevnet(index).address,
    amount: 2n ** 64n - BigInt(index),
    reference: "07".repeat(16),
  }));
  assert.deepEqual(
    await wallet.signPayments(CHAIN_ID, transfers, 9),
    transfers.map((item) => wallet.signPayment(CHAIN_ID, item, 9)),
  );
  const invalid = { recipient: "01".padEnd(64, "0"), amount: 1n };
  await assert.rejects(wallet.signPayments(CHAIN_ID, [...transfers, invalid], 9), /typo in 0100/);
});
