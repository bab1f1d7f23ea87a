// The client and the checkout example against four node processes.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once, setMaxListeners } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { ShopState } from "../examples/checkout.js";
import {
  advanceLane,
  Client,
  Draft,
  deriveEntryId,
  getLaneStart,
  NotAcceptedError,
  ReceiptVerifier,
  verifyReceipt,
  Wallet,
} from "../src/index.js";
import { openClientPage } from "./browser.js";
import { reservePorts } from "./ports.js";

declare const slotfin: typeof import("../src/index.js");

const BINARY = `${process.env.SLOTFIN_BIN}`;
const API_PORT = await reservePorts(9);
const TIMEOUT = { timeout: 240_000 };
const DEVNET_BALANCE = 10n ** 12n;
const urls = [0, 1, 2, 3].map((index) => `http://127.0.0.1:${API_PORT + index}`);
const directory = mkdtempSync(join(tmpdir(), "slotfin-client-"));
const flags = `--prepare-only --nodes 4 --validators 16 --wallets 100 --api-port ${API_PORT} --peer-port ${API_PORT + 4}`;
const summary = execFileSync(BINARY, ["devnet", ...flags.split(" "), "--dir", directory]);
const chainId = /\b[0-9a-f]{64}\b/.exec(summary.toString())?.[0];
assert(chainId, "slotfin devnet printed no chain id");
const options = { chainId, retryTimeoutMs: TIMEOUT.timeout };
const client = new Client(urls, options);
const runningProcesses = new Set<ChildProcess>();
let nodes: ChildProcess[] = [];

function startProcess(command: string, args: string[]) {
  const child = spawn(command, args, { stdio: ["ignore", "pipe", "inherit"] });
  runningProcesses.add(child);
  return child.on("close", () => runningProcesses.delete(child));
}

async function killProcess(child: ChildProcess | undefined) {
  assert(child && runningProcesses.has(child), "the process exited by itself");
  child.kill("SIGKILL");
  await once(child, "close");
}

before(async () => {
  nodes = urls.map((_, index) =>
    startProcess(BINARY, [
      "node",
      "--log-filter=error",
      `--config=${join(directory, `node-${index}.toml`)}`,
    ]),
  );
  const { account } = Wallet.deriveDevnet(0);
  await Promise.all(urls.map((url) => new Client([url], options).getBalance(account)));
}, TIMEOUT);

after(async () => {
  await Promise.all([...runningProcesses].map(killProcess));
  rmSync(directory, { recursive: true });
});

test(
  "a payment moves money once, and only its own receipt verifies",
  TIMEOUT,
  async ({ signal }) => {
    const [payer, payee] = [Wallet.deriveDevnet(0), new Wallet("07".repeat(32))];
    const signed = await client.signPayment(payer, { recipient: payee.account, amount: 1250n });
    const result = await client.settlePayment(signed, signal);
    assert.equal(result.status, "finalized");
    assert.deepEqual(await client.settlePayment(signed, signal), result);
    assert.deepEqual(await client.getPaymentStatus(signed.id), result);
    assert.equal((await client.getBalance(payee.account)).balance, 1250n);

    const statement: string[] = [];
    for await (const entry of client.listAccountPayments(payee.address, { fromTimeMs: 1 }))
      statement.push(`${entry.direction} ${entry.amount}`);
    for (const reference of [signed.payment.reference, "00".repeat(16)]) {
      for await (const entry of client.listAccountPayments(payer.address, { reference }))
        statement.push(`${entry.direction} ${entry.amount}`);
    }
    assert.deepEqual(statement, ["credit 1250", "debit 1250"]);

    const overdraft = await client.signPayment(payee, { recipient: payer.account, amount: 1251n });
    await assert.rejects(client.settlePayment(overdraft, signal), NotAcceptedError);

    const genesisFile = join(directory, "genesis.json");
    const receipt = await client.fetchReceipt(signed.id);
    assert.equal((await verifyReceipt(receipt, genesisFile, BINARY)).amount, "1250");
    receipt.payment.amount = "1251";
    await assert.rejects(verifyReceipt(receipt, genesisFile, BINARY), /no proof of payment/);
  },
);

test(
  "a follower serves a merchant, and passes a payer on to a node",
  TIMEOUT,
  async ({ signal }) => {
    writeFileSync(join(directory, "checkpoint.json"), "[]");
    writeFileSync(join(directory, "follower.toml"), `upstreams = ${JSON.stringify(urls.slice(2))}`);
    const address = `127.0.0.1:${API_PORT + 8}`;
    const follower = startProcess(BINARY, [
      "follow",
      "--log-filter=error",
      `--config=${join(directory, "follower.toml")}`,
      `--api-listen=${address}`,
    ]);
    const merchant = new Client([address], options);
    const payee = new Wallet("31".repeat(32));
    const { height } = await merchant.getBalance(payee.account);
    const payer = new Client([address, ...urls], options);
    const payment = { recipient: payee.account, amount: 9n };
    const signed = await payer.signPayment(Wallet.deriveDevnet(90), payment);
    const [settled, awaited] = await Promise.all([
      payer.settlePayment(signed, signal),
      merchant.waitForPayment(signed.id, signal),
    ]);
    assert.deepEqual([settled.status, awaited.status], ["finalized", "finalized"]);
    for await (const block of merchant.followPayments(payee.account, {
      fromHeight: height,
      signal,
    })) {
      if (block.payments.some(({ id }) => id === signed.id)) break;
    }
    const receipt = await merchant.fetchReceipt(signed.id);
    assert.equal(
      (await verifyReceipt(receipt, join(directory, "genesis.json"), BINARY)).amount,
      "9",
    );
    await killProcess(follower);
  },
);

test("a split has receipts for the whole and for each part", TIMEOUT, async ({ signal }) => {
  const [payer, reference] = [Wallet.deriveDevnet(70), "42".repeat(16)];
  const recipients = ["21", "22"].map((byte) => new Wallet(byte.repeat(32)).account);
  const createParts = (amount: bigint) =>
    recipients.map((recipient) => ({ type: "transfer", recipient, amount, reference }) as const);
  const overdraft = await client.signTransaction(payer, createParts(DEVNET_BALANCE));
  await assert.rejects(client.submitTransaction(overdraft, signal), (error: NotAcceptedError) => {
    assert.deepEqual(error.cause.decline, {
      decline_code: "insufficient_funds",
      operation_index: 1,
    });
    return true;
  });
  const signed = await client.signTransaction(payer, createParts(9n));
  assert.equal((await client.settleTransaction(signed, signal)).status, "finalized");
  assert.equal((await client.getSupply()).supply, 100n * DEVNET_BALANCE);

  const verifier = new ReceiptVerifier(
    JSON.parse(readFileSync(join(directory, "genesis.json"), "utf8")),
  );
  const part = await verifier.verifyPaid(await client.fetchReceipt(deriveEntryId(signed.id, 2)));
  assert.deepEqual(
    [part.recipient, part.amount, part.transaction_id],
    [recipients[1], "9", signed.id],
  );
  const receipt = await client.fetchReceipt(signed.id);
  assert.deepEqual(
    (await verifier.verifyTransaction(receipt)).operations,
    signed.transaction.operations,
  );
  await assert.rejects(verifier.verifyPaid(receipt), /moves no money/);
  Object.assign(receipt.transaction?.operations[0] ?? {}, { amount: "10" });
  await assert.rejects(verifier.verifyTransaction(receipt), { code: "invalid_receipt" });
});

test(
  "a payroll is paid once, and a draft is signed by both clients",
  TIMEOUT,
  async ({ signal }) => {
    const [treasury, ...signers] = [71, 72, 73, 74].map(Wallet.deriveDevnet) as [
      Wallet,
      Wallet,
      Wallet,
      Wallet,
    ];
    const [recipient, start] = [new Wallet("23".repeat(32)).account, getLaneStart("may")];
    const row = { type: "transfer", recipient, amount: 1n, reference: "00".repeat(16) } as const;
    const rows = Array.from({ length: 1_500 }, () => row);
    await Promise.all(
      urls.map((url) => new Client([url], options).writeLane(treasury, start, rows, { signal })),
    );
    const position = advanceLane(start, rows);

    const keys = signers.map(({ account }) => account);
    const operations = [row, { type: "set_signers", keys, threshold: 2 } as const];
    const draft = await client.createDraft(treasury.address, position, operations, {
      validityMs: 3_600_000,
    });
    for (const wallet of [treasury, signers[0]]) draft.addSignatures(wallet);
    const file = join(directory, "draft.json");
    writeFileSync(file, JSON.stringify(draft));
    execFileSync(BINARY, [
      "draft",
      "sign",
      file,
      "--devnet-wallet=74",
      `--genesis=${directory}/genesis.json`,
    ]);
    const { height } = await client.submitDraft(new Draft(JSON.parse(readFileSync(file, "utf8"))), {
      signal,
    });
    assert.equal((await client.getLane(treasury.account, start.lane, height)).count, 1_502);
    let account = await client.getAccount(treasury.account);
    while (account.height < height) account = await client.getAccount(treasury.account, signal);
    assert.deepEqual(
      [account.balance, account.signers],
      [DEVNET_BALANCE - 1_501n, { keys: keys.sort(), threshold: 2 }],
    );
  },
);

test("six followers leave a browser a connection for payments", TIMEOUT, async (context) => {
  const page = await openClientPage(context);
  const result = await page.evaluate(
    async (urls) => {
      const client = new slotfin.Client(urls);
      const { account } = slotfin.Wallet.deriveDevnet(60);
      const followers = Array.from({ length: 6 }, () =>
        client.followPayments(account, { fromHeight: 1 }),
      );
      for (const follower of followers) await follower.next();
      const result = await new slotfin.Client(urls, { retryTimeoutMs: 0 }).getNodeStatus().then(
        () => "answered",
        (error) => error.code,
      );
      const { height } = (await client.getNodeStatus()).finalized;
      const blockCounts = followers.map(async (follower) => {
        let blockCount = 1;
        while ((await follower.next()).value.height <= height) blockCount++;
        return blockCount;
      });
      return [result, (await Promise.all(blockCounts)).every((count) => count === height)];
    },
    urls.slice(0, 1),
  );
  assert.deepEqual(result, ["answered", true]);
});

test("a browser settles, follows and verifies payments", TIMEOUT, async (context) => {
  const genesis = JSON.parse(readFileSync(join(directory, "genesis.json"), "utf8"));
  const page = await openClientPage(context);
  const result = await page.evaluate(
    async ({ urls, genesis }) => {
      const client = new slotfin.Client(urls);
      const [payer, payee] = [slotfin.Wallet.deriveDevnet(50), new slotfin.Wallet("09".repeat(32))];
      const fromHeight = (await client.getNodeStatus()).finalized.height;
      const payments = await Promise.all(
        [5n, 6n].map((amount) => client.signPayment(payer, { recipient: payee.address, amount })),
      );
      await client.settlePayments(payments);
      const amounts: string[] = [];
      for await (const block of client.followPayments(payee.address, { fromHeight })) {
        for (const { id } of block.payments)
          amounts.push(
            (await slotfin.verifyReceipt(await client.fetchReceipt(id), genesis)).amount,
          );
        if (amounts.length === payments.length) break;
      }
      return amounts.sort();
    },
    // Credentials make the browser send preflight requests.
    { urls: urls.map((url) => url.replace("//", "//user:password@")), genesis },
  );
  assert.deepEqual(result, ["5", "6"]);
});

test(
  "the checkout releases each order once while its node is killed",
  TIMEOUT,
  async ({ signal }) => {
    setMaxListeners(100, signal);
    const shopDirectory = join(directory, "shop");
    const recipient = new Wallet("08".repeat(32)).account;
    const formatReference = (order: number) => `${order}`.padStart(32, "0");
    mkdirSync(join(shopDirectory, "orders"), { recursive: true });
    for (let order = 0; order < 20; order++)
      writeFileSync(join(shopDirectory, "orders", formatReference(order)), "100\n");

    const lines: string[] = [];
    const startShop = () => {
      const script = fileURLToPath(new URL("../examples/checkout.js", import.meta.url));
      const child = startProcess(process.execPath, [
        script,
        shopDirectory,
        recipient,
        ...urls.slice(0, 2),
      ]);
      createInterface(child.stdout).on("line", (line) => lines.push(line));
      return child;
    };
    const paidReferences = new Set<string>();
    let includedCount = 0;
    const payOrder = async (order: number, walletIndex: number, amount = 100n) => {
      const reference = formatReference(order);
      const signed = await client.signPayment(Wallet.deriveDevnet(walletIndex), {
        recipient,
        amount,
        reference,
      });
      const { status } = await client.settlePayment(signed, signal);
      assert.notEqual(status, "expired");
      includedCount += 1;
      if (status === "finalized" && amount >= 100n) paidReferences.add(reference);
    };
    const waitForShop = async () => {
      while (lines.length < includedCount) await sleep(50, undefined, { signal });
    };

    const shop = startShop();
    // Order 1 is underpaid, and one of orders 2 and 3 is declined.
    await Promise.all([
      payOrder(0, 1),
      payOrder(1, 1, 99n),
      payOrder(2, 2, DEVNET_BALANCE),
      payOrder(3, 2, DEVNET_BALANCE),
    ]);
    await waitForShop();

    // Node 0 serves both the shop and the payers, and dies with payments in flight.
    const payments: Promise<void>[] = [];
    for (let order = 4; order < 18; order++) {
      payments.push(payOrder(order, order));
      if (order === 10) await killProcess(nodes[0]);
      await sleep(400);
    }
    await Promise.all(payments);
    await waitForShop();

    // Order 18 is paid, and order 0 is paid again, while the shop is down. Order 19 stays unpaid.
    await killProcess(shop);
    await Promise.all([payOrder(18, 1), payOrder(0, 3)]);
    const restartedShop = startShop();
    await waitForShop();
    await killProcess(restartedShop);

    const expectedReferences = [...paidReferences].sort();
    assert.equal(expectedReferences.length, 17);
    assert.equal(lines.length, includedCount);
    assert.deepEqual(
      lines.flatMap((line) => /^released order (\w+)$/.exec(line)?.[1] ?? []).sort(),
      expectedReferences,
    );
    const state: ShopState = JSON.parse(readFileSync(join(shopDirectory, "state.json"), "utf8"));
    assert.deepEqual(Object.keys(state.releases).sort(), expectedReferences);
  },
);
