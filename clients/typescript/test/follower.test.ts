// Forks, silent nodes, slow links and pruned history.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import type { RequestListener } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client, ForkError, getCursorAfter } from "../src/index.js";
import {
  CHAIN_ID,
  createClient,
  createRefusal,
  formatEvent,
  sendTricklingBody,
  startNode,
  wallet,
} from "./mock-node.js";

const TIMEOUT = { timeout: 60_000 };
const [ROOT, FORK_ROOT] = ["aa".repeat(32), "bb".repeat(32)];

/** Has pruned the blocks below 9. It sends the requested block, and then one of another chain. */
const sendFork: RequestListener = (request, response) => {
  const height = Number(/from_height=(\d+)/.exec(`${request.url}`)?.[1]);
  if (height < 9) return createRefusal(410, "pruned")(request, response);
  response.write(formatEvent(height, { root: ROOT, parent_root: ROOT }));
  response.write(formatEvent(height + 1, { root: FORK_ROOT, parent_root: FORK_ROOT }));
};

test("a follower stops at a fork, also after a restart", TIMEOUT, async (context) => {
  const client = await createClient(context, sendFork);
  const blocks = client.followPayments(wallet.address, { fromHeight: 9 });
  const cursor = getCursorAfter((await blocks.next()).value);
  await assert.rejects(blocks.next(), { name: "ForkError", height: 9, deliveredRoot: ROOT });
  assert.equal((await client.followPayments(wallet.account, cursor).next()).value.height, 10);
  const forked = client.followPayments(wallet.account, { ...cursor, parentRoot: FORK_ROOT });
  await assert.rejects(forked.next(), ForkError);
});

test("a follower leaves a silent node after a garbage collection", TIMEOUT, async (context) => {
  setFlagsFromString("--expose-gc");
  const timer = setInterval(runInNewContext("() => gc()"), 50);
  context.after(() => clearInterval(timer));
  const client = await createClient(
    context,
    (_, response) => response.write(formatEvent(1)),
    (_, response) => response.write(formatEvent(2)),
  );
  const heights: number[] = [];
  for await (const block of client.followPayments(wallet.account, { fromHeight: 1 })) {
    if (heights.push(block.height) === 2) break;
  }
  assert.deepEqual(heights, [1, 2]);
});

test("an event may outlast the stall timeout while its bytes arrive", TIMEOUT, async (context) => {
  const client = await createClient(context, async (_, response) => {
    for (const character of formatEvent(1, { root: ROOT, parent_root: ROOT })) {
      response.write(character);
      await sleep(3);
    }
  });
  const blocks = client.followPayments(wallet.account, { fromHeight: 1, signal: context.signal });
  assert.equal((await blocks.next()).value.root, ROOT);
});

test("the checkout skips pruned blocks only without a saved cursor", TIMEOUT, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "slotfin-shop-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const script = fileURLToPath(new URL("../examples/checkout.js", import.meta.url));
  const args = [script, directory, wallet.address, await startNode(context, sendFork)];
  const runShop = () => promisify(execFile)(process.execPath, args, { signal: context.signal });
  const statePath = join(directory, "state.json");
  const readCursor = () => {
    const { nextHeight, parentRoot } = JSON.parse(readFileSync(statePath, "utf8"));
    return [nextHeight, parentRoot];
  };
  await assert.rejects(runShop(), /ForkError/);
  assert.deepEqual(readCursor(), [10, ROOT]);

  // A cursor may lack the root.
  writeFileSync(statePath, JSON.stringify({ nextHeight: 20, releases: {} }));
  await assert.rejects(runShop(), /ForkError/);
  assert.deepEqual(readCursor(), [21, ROOT]);
  writeFileSync(statePath, JSON.stringify({ nextHeight: 5, releases: {} }));
  await assert.rejects(runShop(), /NodeError: .* pruned/);
});

test(
  "a new checkout starts at the oldest block of any node that answers",
  TIMEOUT,
  async (context) => {
    const script = fileURLToPath(new URL("../examples/checkout.js", import.meta.url));
    const longHistory = await startNode(context, sendFork);
    const shortHistory = await startNode(context, createRefusal(410, "pruned"), undefined, {
      first_retained_height: 15,
    });
    const failed = `${await startNode(context, (_, response) => response.destroy())}/failed`;
    for (const firstUrl of [shortHistory, failed]) {
      const directory = mkdtempSync(join(tmpdir(), "slotfin-shop-"));
      context.after(() => rmSync(directory, { recursive: true }));
      const args = [script, directory, wallet.address, firstUrl, longHistory];
      await assert.rejects(
        promisify(execFile)(process.execPath, args, { signal: context.signal }),
        /ForkError/,
      );
      assert.equal(JSON.parse(readFileSync(join(directory, "state.json"), "utf8")).nextHeight, 10);
    }
  },
);

const ORDER_HEIGHTS = [3, 10];

function formatReference(height: number): string {
  return `${height}`.padStart(32, "0");
}

/** Sends the blocks through height 10, with one order's payment at each of `ORDER_HEIGHTS`. */
const sendBlocks: RequestListener = (request, response) => {
  const fromHeight = Number(/from_height=(\d+)/.exec(`${request.url}`)?.[1]);
  response.write(": keep-alive\n\n");
  for (let height = fromHeight; height <= 10; height++) {
    const reference = formatReference(height);
    const payment = { id: reference, reference, amount: "5", status: "finalized" };
    const payments = ORDER_HEIGHTS.includes(height) ? [payment] : [];
    response.write(formatEvent(height, { root: ROOT, parent_root: ROOT, payments }));
  }
};

function createShopDirectory(context: TestContext): string {
  const directory = mkdtempSync(join(tmpdir(), "slotfin-shop-"));
  context.after(() => rmSync(directory, { recursive: true }));
  mkdirSync(join(directory, "orders"));
  for (const height of ORDER_HEIGHTS)
    writeFileSync(join(directory, "orders", formatReference(height)), "5");
  return directory;
}

function startShop(context: TestContext, directory: string, urls: string[]) {
  const script = fileURLToPath(new URL("../examples/checkout.js", import.meta.url));
  const child = spawn(process.execPath, [script, directory, wallet.address, ...urls], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  context.after(() => child.kill());
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const expectRelease = async (height: number) =>
    assert.equal((await lines.next()).value, `released order ${formatReference(height)}`);
  return { expectRelease, stopProcess: () => child.kill() && once(child, "close") };
}

test("a checkout reads the history of a node that was down at first", TIMEOUT, async (context) => {
  const archive = await startNode(context, sendBlocks, undefined, { first_retained_height: 1 });
  let isArchiveUp = false;
  const gateway = await startNode(context, async (request, response) => {
    if (!isArchiveUp) response.destroy();
    else if (request.url?.includes("events")) sendBlocks(request, response);
    else response.end(await (await fetch(`${archive}/v1/status`)).text());
  });
  const urls = [await startNode(context, sendBlocks), `${gateway}/archive`];
  for (const hasRestart of [false, true]) {
    const directory = createShopDirectory(context);
    isArchiveUp = false;
    let shop = startShop(context, directory, urls);
    await shop.expectRelease(10);
    if (hasRestart) {
      await shop.stopProcess();
      shop = startShop(context, directory, urls);
    }
    isArchiveUp = true;
    await shop.expectRelease(3);
    await shop.stopProcess();
  }
});

test("a checkout reads what a node with an endless backfill has", TIMEOUT, async (context) => {
  const sendNewerBlocks: RequestListener = (request, response) =>
    (/from_height=[12]&/.test(`${request.url}`) ? createRefusal(503, "syncing") : sendBlocks)(
      request,
      response,
    );
  const url = await startNode(context, sendNewerBlocks, undefined, {
    first_retained_height: 0,
    sync_progress: { stage: "backfill" },
    finalized: { height: 9 },
  });
  const shop = startShop(context, createShopDirectory(context), [url]);
  await shop.expectRelease(10);
  await shop.expectRelease(3);
  await shop.stopProcess();
});

test("a checkout reads the blocks between two gaps of a node", TIMEOUT, async (context) => {
  const sendStoredBlocks: RequestListener = (request, response) =>
    (/from_height=[124-9]&/.test(`${request.url}`) ? createRefusal(503, "syncing") : sendBlocks)(
      request,
      response,
    );
  const url = await startNode(context, sendStoredBlocks, undefined, {
    first_retained_height: 0,
    sync_progress: {
      stage: "backfill",
      missing_heights: [
        { first: 1, last: 2 },
        { first: 4, last: 9 },
      ],
    },
    finalized: { height: 9 },
  });
  const shop = startShop(context, createShopDirectory(context), [url]);
  await shop.expectRelease(10);
  await shop.expectRelease(3);
  await shop.stopProcess();
});

test("a new checkout does not start at the blocks of a stale node", TIMEOUT, async (context) => {
  const staleNode = await startNode(
    context,
    (request, response) =>
      response.write(request.url?.includes("from_height=1&") ? formatEvent(1) : ": keep-alive\n\n"),
    undefined,
    { first_retained_height: 0, is_stale: true, finalized: { height: 1 } },
  );
  const prunedNode = await startNode(context, (request, response) =>
    (/from_height=[1-8]&/.test(`${request.url}`) ? createRefusal(410, "pruned") : sendBlocks)(
      request,
      response,
    ),
  );
  const shop = startShop(context, createShopDirectory(context), [staleNode, prunedNode]);
  await shop.expectRelease(10);
  await shop.stopProcess();
});

test("a follower awaits a block that every node is slow to start", TIMEOUT, async (context) => {
  const sendSlowBlock: RequestListener = async (_, response) => {
    response.write(": keep-alive\n\n");
    await sleep(2_000);
    response.write(formatEvent(1));
  };
  const startSlowNode = () =>
    startNode(context, sendSlowBlock, undefined, { slot_duration_ms: 160 });
  const urls = [await startSlowNode(), await startSlowNode()];
  const client = new Client(urls, { stallTimeoutMs: 600_000 });
  const blocks = client.followPayments(wallet.account, { fromHeight: 1, signal: context.signal });
  assert.equal((await blocks.next()).value.height, 1);
});

test("a follower leaves a node that is slower than the chain", TIMEOUT, async (context) => {
  const handlers: RequestListener[] = [
    (_, response) => sendTricklingBody(response, "data: "),
    (_, response) => response.write(formatEvent(1, { root: ROOT, parent_root: ROOT })),
  ];
  const clock = { slot_duration_ms: 2_000, clock_offset_ms: 0 };
  const urls = await Promise.all(
    handlers.map((handler) => startNode(context, handler, CHAIN_ID, clock)),
  );
  const client = new Client(urls, { stallTimeoutMs: 600_000 });
  const blocks = client.followPayments(wallet.account, { fromHeight: 1, signal: context.signal });
  assert.equal((await blocks.next()).value.root, ROOT);
});

test("a call ends although its only node keeps sending bytes", TIMEOUT, async (context) => {
  const url = await startNode(context, (_, response) => sendTricklingBody(response));
  const client = new Client([url], { requestTimeoutMs: 500, retryTimeoutMs: 0 });
  await assert.rejects(client.getBalance(wallet.account), { code: "no_response" });
});

test("the checkout passes no payment whose order it cannot read", TIMEOUT, async (context) => {
  const reference = "ab".repeat(16);
  const payments = [{ id: "a", status: "finalized", amount: "5", reference }];
  // The fork ends a shop that has passed the payment.
  const url = await startNode(context, (_, response) => {
    response.write(formatEvent(9, { root: ROOT, parent_root: ROOT, payments }));
    response.write(formatEvent(10, { root: FORK_ROOT, parent_root: FORK_ROOT }));
  });
  const script = fileURLToPath(new URL("../examples/checkout.js", import.meta.url));
  for (const code of ["ENOENT", "ELOOP"]) {
    const directory = mkdtempSync(join(tmpdir(), "slotfin-shop-"));
    context.after(() => rmSync(directory, { recursive: true }));
    if (code === "ELOOP") symlinkSync("orders", join(directory, "orders"));
    const args = [script, directory, wallet.address, url];
    await assert.rejects(promisify(execFile)(process.execPath, args), new RegExp(code));
    assert(!existsSync(join(directory, "state.json")));
  }
});
