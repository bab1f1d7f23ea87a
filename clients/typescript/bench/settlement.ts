// Settles 10,000 payments of one payer on a running devnet, with the client and with
// `slotfin pay --file`, and verifies receipts. A run starts in each quarter of a slot, because the
// wait for the next block is most of its time.
//
// usage: node settlement.js SLOTFIN_BIN DEVNET_DIRECTORY NODE_URL

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import {
  Client,
  type Genesis,
  ReceiptVerifier,
  type SettlementResult,
  type SignedPayment,
  Wallet,
} from "../src/index.js";

const PAYMENT_COUNT = 10_000;
const [binary = "", directory = "", url = ""] = process.argv.slice(2);
const genesis: Genesis = JSON.parse(readFileSync(join(directory, "genesis.json"), "utf8"));
const [client, payer] = [new Client([url]), Wallet.deriveDevnet(1)];
const recipients = Array.from(
  { length: PAYMENT_COUNT },
  (_, index) => Wallet.deriveDevnet(index).address,
);

async function measureSeconds(run: () => Promise<unknown>): Promise<string> {
  const startMs = performance.now();
  await run();
  return `${((performance.now() - startMs) / 1_000).toFixed(2)} s`;
}

async function waitForSlotQuarter(quarter: number): Promise<void> {
  const slotMs = (await client.getNodeStatus()).slot_duration_ms;
  await sleep(
    ((1 + quarter / 4) * slotMs - ((Date.now() - genesis.genesis_time_ms) % slotMs)) % slotMs,
  );
}

let payments: SignedPayment[] = [];
const transfers = recipients.map((recipient) => ({ recipient, amount: 1n }));
const methods = {
  "signPayments and settlePayments": {
    sign: () => client.signPayments(payer, transfers),
    settle: () => client.settlePayments(payments),
  },
  "signPayment and settlePayment": {
    sign: () => Promise.all(transfers.map((transfer) => client.signPayment(payer, transfer))),
    settle: () => Promise.all(payments.map((signed) => client.settlePayment(signed))),
  },
};
const checkResults = (results: SettlementResult[]) =>
  assert(results.every((result) => "status" in result && result.status === "finalized"));
for (const [name, { sign, settle }] of Object.entries(methods)) {
  const [durations, signingDurations]: [string[], string[]] = [[], []];
  for (const quarter of [0, 1, 2, 3]) {
    await waitForSlotQuarter(quarter);
    const duration = await measureSeconds(async () => {
      signingDurations.push(
        await measureSeconds(async () => {
          payments = await sign();
        }),
      );
      checkResults(await settle());
    });
    durations.push(duration);
  }
  console.log(
    `TypeScript ${name}, ${PAYMENT_COUNT} payments: ${durations.join(", ")}; of that, signing: ${signingDurations.join(", ")}`,
  );
}
console.log(`TypeScript peak RSS: ${process.resourceUsage().maxRSS >> 10} MiB`);

const file = join(directory, "payroll.csv");
writeFileSync(file, `recipient,amount\n${recipients.map((address) => `${address},1\n`).join("")}`);
const payrollDurations: string[] = [];
for (const quarter of [0, 1, 2, 3]) {
  await waitForSlotQuarter(quarter);
  const args = ["pay", "--devnet-wallet=2", `--file=${file}`, `--node=${url}`];
  args.push(`--state-dir=${join(directory, "state")}`, `--name=${quarter}`);
  payrollDurations.push(await measureSeconds(() => promisify(execFile)(binary, args)));
}
console.log(`slotfin pay --file, ${PAYMENT_COUNT} rows: ${payrollDurations.join(", ")}`);

const verifier = new ReceiptVerifier(genesis);
for (const receiptCount of [1, 200]) {
  const receipts = await Promise.all(
    payments.slice(0, receiptCount).map(({ id }) => client.fetchReceipt(id)),
  );
  const duration = await measureSeconds(() =>
    Promise.all(receipts.map((receipt) => verifier.verifyPaid(receipt))),
  );
  console.log(
    `TypeScript verifier, ${genesis.validators.length} validators, ${receiptCount} receipts: ${duration}`,
  );
}
