// Failures that a devnet cannot produce on demand, from mock nodes on loopback.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { parseBlocks } from "../src/follower.js";
import { Client, NotAcceptedError, UndecidedError, Wallet } from "../src/index.js";

const CHAIN_ID = "11".repeat(32);
/** One hour ahead of slot 0. */
const FAST_CLOCK = { current_slot: 900, slot_duration_ms: 4_000, clock_offset_ms: 3_600_000 };
const OPTIONS = { chainId: CHAIN_ID, retryDelayMs: 1, stallTimeoutMs: 300 };
const wallet = Wallet.deriveDevnet(0);
const signed = wallet.signPayment(CHAIN_ID, { recipient: wallet.account, amount: 1n }, 15);

async function startNode(context: TestContext, handleRequest: RequestListener, chainId = CHAIN_ID) {
  const server = createServer((request, response) => {
    if (request.url === "/v1/status")
      response.end(JSON.stringify({ chain_id: chainId, ...FAST_CLOCK }));
    else handleRequest(request, response);
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function createClient(context: TestContext, ...handlers: RequestListener[]) {
  return new Client(
    await Promise.all(handlers.map((handler) => startNode(context, handler))),
    OPTIONS,
  );
}

function sendStatus(response: ServerResponse, status: string) {
  response.end(JSON.stringify({ id: signed.id, status }));
}

function createRefusal(status: number, code: string): RequestListener {
  return (_, response) =>
    response.writeHead(status).end(JSON.stringify({ error: { code, message: code } }));
}

function formatEvent(height: number) {
  return `event: finalized_block\nid: ${height}\ndata: ${JSON.stringify({ height, payments: [] })}\n\n`;
}

test("the expiry slot follows the network's clock", async (context) => {
  const client = await createClient(context, () => {});
  const { payment } = await client.signPayment(wallet, { recipient: wallet.account, amount: 1n });
  assert.equal(payment.expiry_slot, 15);
});

test("a retry sends the same payment to the next node", async (context) => {
  const bodies: unknown[] = [];
  const dropFirstResponse: RequestListener = async (request, response) => {
    bodies.push(JSON.parse(await text(request)));
    if (bodies.length === 1) response.destroy();
    else sendStatus(response, "pending");
  };
  const client = await createClient(
    context,
    dropFirstResponse,
    createRefusal(429, "overloaded"),
    dropFirstResponse,
  );
  assert.equal((await client.submitPayment(signed)).status, "pending");
  assert.deepEqual(bodies, [signed.payment, signed.payment]);
});

test("a refusal after a lost response leaves the payment undecided", async (context) => {
  const refusal = createRefusal(422, "insufficient_funds");
  await assert.rejects(
    (await createClient(context, refusal)).submitPayment(signed),
    NotAcceptedError,
  );
  const client = await createClient(context, (_, response) => response.destroy(), refusal);
  await assert.rejects(client.submitPayment(signed), UndecidedError);
});

test("settling leaves a partitioned node and submits again", async (context) => {
  let isSubmitted = false;
  const client = await createClient(
    context,
    (_, response) => sendStatus(response, "pending"),
    (request, response) => {
      isSubmitted ||= request.method === "POST";
      sendStatus(response, isSubmitted ? "finalized" : "unknown");
    },
  );
  assert.equal((await client.settlePayment(signed)).status, "finalized");
});

test("a node of another chain and a pruned node decide nothing", async (context) => {
  const foreign = await startNode(
    context,
    (_, response) => sendStatus(response, "expired"),
    "22".repeat(32),
  );
  const pruned = await startNode(context, createRefusal(410, "pruned"));
  const healthy = await startNode(context, (_, response) => sendStatus(response, "finalized"));
  const waitAt = (...nodes: string[]) => new Client(nodes, OPTIONS).waitForPayment(signed.id);
  assert.equal((await waitAt(foreign, pruned, healthy)).status, "finalized");
  await assert.rejects(waitAt(foreign, pruned), { code: "pruned" });
  await assert.rejects(waitAt(foreign), { code: "wrong_chain" });
});

test("a signal ends a wait and a stream", async (context) => {
  const client = await createClient(context, () => {});
  await assert.rejects(client.waitForPayment(signed.id, AbortSignal.timeout(50)), {
    name: "TimeoutError",
  });
  const blocks = client.followPayments(wallet.account, {
    fromHeight: 1,
    signal: AbortSignal.timeout(50),
  });
  await assert.rejects(blocks.next(), { name: "TimeoutError" });
});

test("following survives a truncated event, a stall, a gap and a duplicate", async (context) => {
  const faults: ((response: ServerResponse, height: number) => void)[] = [
    (response, height) => response.end(formatEvent(height + 1).slice(0, -9)),
    (response) => {
      const timer = setInterval(() => response.write(": keep-alive\n\n"), 20);
      response.on("close", () => clearInterval(timer));
    },
    (response, height) => response.write(formatEvent(height + 2)),
    (response, height) => response.write(formatEvent(height)),
  ];
  const handlers = faults.map(
    (injectFault): RequestListener =>
      (request, response) => {
        const height = Number(/from_height=(\d+)/.exec(`${request.url}`)?.[1]);
        response.write(formatEvent(height));
        injectFault(response, height);
      },
  );
  const client = await createClient(context, ...handlers);
  const heights: number[] = [];
  for await (const block of client.followPayments(wallet.account, { fromHeight: 3 })) {
    if (heights.push(block.height) === 6) break;
  }
  assert.deepEqual(heights, [3, 4, 5, 6, 7, 8]);
});

test("the event parser accepts every chunk boundary", async () => {
  const stream = `${formatEvent(1)}: keep-alive\n\n${formatEvent(2).replaceAll("\n", "\r\n")}${formatEvent(3).slice(0, -1)}`;
  for (let offset = 0; offset <= stream.length; offset++) {
    const heights: number[] = [];
    const chunks = [Buffer.from(stream.slice(0, offset)), Buffer.from(stream.slice(offset))];
    for await (const block of parseBlocks(chunks)) heights.push(block.height);
    assert.deepEqual(heights, [1, 2], `offset ${offset}`);
  }
});
