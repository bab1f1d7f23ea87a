// One node cannot make a caller sign a replacement while another healthy node is listed.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { type TestContext, test } from "node:test";
import { Client, getLaneStart, UndecidedError } from "../src/index.js";
import {
  CHAIN_ID,
  createRefusal,
  OPTIONS,
  sendStatus,
  signed,
  startNode,
  wallet,
} from "./mock-node.js";

/** The slots are so long that the first node answers each call before any hedged request. */
const FINALIZED_SLOT = {
  current_slot: 0,
  slot_duration_ms: 20_000,
  clock_offset_ms: 0,
  finalized: { height: 2, checkpoint_slot: 0 },
};

function mockStatus(status: string): RequestListener {
  return (_, response) => sendStatus(response, status);
}

async function connectClient(context: TestContext, ...handlers: RequestListener[]) {
  const urls = handlers.map((handler) => startNode(context, handler, CHAIN_ID, FINALIZED_SLOT));
  const client = new Client(await Promise.all(urls), OPTIONS);
  await client.getNodeStatus();
  return client;
}

test("no call returns a failure that another node denies", async (context) => {
  for (const status of ["expired", "declined"]) {
    const connect = () => connectClient(context, mockStatus(status), mockStatus("finalized"));
    await assert.rejects((await connect()).submitPayment(signed), UndecidedError);
    await assert.rejects((await connect()).waitForPayment(signed.id), /denies it/);
    await assert.rejects((await connect()).getPaymentStatus(signed.id), /denies it/);
    await assert.rejects((await connect()).settlePayment(signed), UndecidedError);
  }
});

test("a repetition goes to a denying node only if two nodes deny", async (context) => {
  const [declined, finalized] = [mockStatus("declined"), mockStatus("finalized")];
  const client = await connectClient(context, declined, finalized);
  await assert.rejects(client.submitPayment(signed), UndecidedError);
  await assert.rejects(client.settlePayment(signed), UndecidedError);
  const majorityClient = await connectClient(context, declined, finalized, finalized);
  assert.equal((await majorityClient.settlePayment(signed)).status, "finalized");
});

test("a settlement does not believe one node beside one that holds the payment", async (context) => {
  const client = await connectClient(context, mockStatus("expired"), mockStatus("pending"));
  await assert.rejects(client.settlePayment(signed), UndecidedError);
});

test("a failure counts if two nodes confirm it or none denies it", async (context) => {
  const expired = mockStatus("expired");
  for (const others of [
    [],
    [createRefusal(503, "no_finality")],
    [mockStatus("unknown"), expired],
  ]) {
    const client = await connectClient(context, expired, ...others);
    assert.equal((await client.settlePayment(signed)).status, "expired");
  }
});

test("a success costs no request to another node", async (context) => {
  const otherNode = context.mock.fn(mockStatus("finalized"));
  const client = await connectClient(context, mockStatus("finalized"), otherNode);
  assert.equal((await client.settlePayment(signed)).status, "finalized");
  assert.equal(otherNode.mock.callCount(), 0);
});

test("a lane is not rejected if another node shows more operations", async (context) => {
  const start = getLaneStart("may");
  const mockLane =
    (count: number): RequestListener =>
    (request, response) =>
      request.method === "POST"
        ? createRefusal(422, "would_decline")(request, response)
        : response.end(JSON.stringify({ ...start, count, height: 2, last_transaction_id: null }));
  const cases = ["rejected", "undecided"].map(async (code, count) => {
    const client = await connectClient(context, mockLane(0), mockLane(count));
    const transfer = { recipient: wallet.account, amount: 5n, reference: "00".repeat(16) };
    const rows = [{ type: "transfer", ...transfer }] as const;
    await assert.rejects(client.writeLane(wallet, start, rows), { code });
  });
  await Promise.all(cases);
});

test("a node of another chain denies a failure unless the payment shows the chain", async (context) => {
  const otherFields = { chain_id: CHAIN_ID };
  const client = new Client([
    await startNode(context, mockStatus("declined"), CHAIN_ID, FINALIZED_SLOT),
    await startNode(context, mockStatus("unknown"), CHAIN_ID, otherFields),
  ]);
  await client.getNodeStatus();
  otherFields.chain_id = "22".repeat(32);
  assert.equal((await client.settlePayment(signed)).status, "declined");
  await assert.rejects(client.getPaymentStatus(signed.id), /denies it/);
});
