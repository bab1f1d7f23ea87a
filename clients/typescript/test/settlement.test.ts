// Settling stored payments, and many payments at once.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Client, NotAcceptedError, type Payment, UndecidedError } from "../src/index.js";
import { computeId, encodeMessage } from "../src/payment-format.js";
import {
  createClient,
  createRefusal,
  OPTIONS,
  sendStatus,
  signed,
  startNode,
} from "./mock-node.js";

test("a stored payment that is refused as expired gets its terminal status", async (context) => {
  for (const statuses of [["expired"], ["unknown", "expired"], ["unknown", "finalized"]]) {
    const expected = statuses.at(-1);
    const client = await createClient(context, (request, response) =>
      request.method === "POST"
        ? createRefusal(422, "expired")(request, response)
        : sendStatus(response, `${statuses.shift()}`),
    );
    assert.equal((await client.settlePayment(signed)).status, expected);
  }
});

test("a stored payment that no node can look up is undecided", async (context) => {
  for (const refusal of [createRefusal(410, "pruned"), createRefusal(503, "syncing")]) {
    const client = new Client([await startNode(context, refusal)], { retryTimeoutMs: 0 });
    await assert.rejects(client.settlePayment(signed), UndecidedError);
  }
});

test("a wait outlasts the retry timeout while every node is stale", async (context) => {
  let requestCount = 0;
  const url = await startNode(context, (request, response) =>
    ++requestCount < 4
      ? createRefusal(503, "no_finality")(request, response)
      : sendStatus(response, "finalized"),
  );
  const client = new Client([url], { ...OPTIONS, retryTimeoutMs: 0 });
  assert.equal((await client.waitForPayment(signed.id)).status, "finalized");
});

test("a payment that one node could not replicate goes to the next", async (context) => {
  const unreplicated: RequestListener = (_, response) =>
    response.writeHead(504).end(JSON.stringify({ status: "undecided", message: "not replicated" }));
  const healthy = await createClient(context, unreplicated, (_, response) =>
    sendStatus(response, "pending"),
  );
  assert.equal((await healthy.submitPayment(signed)).status, "pending");
  const refusing = await createClient(
    context,
    unreplicated,
    createRefusal(422, "insufficient_funds"),
  );
  await assert.rejects(refusing.submitPayment(signed), UndecidedError);
});

test("many payments share few requests and keep their own results", async (context) => {
  let requestCount = 0;
  // It refuses the amount 7, and finalizes half of the awaited payments with each answer.
  const client = await createClient(context, async (request, response) => {
    requestCount += 1;
    const id = /[0-9a-f]{64}/.exec(`${request.url}`)?.[0];
    if (id) return void response.end(JSON.stringify({ id, status: "finalized" }));
    const body = (await json(request)) as Payment | (Payment | string)[];
    const answers = [body].flat().map((item, index) => {
      if (typeof item === "string")
        return { id: item, status: index % 2 ? "pending" : "finalized" };
      return item.amount === "7"
        ? { error: { code: "insufficient_funds" } }
        : { id: computeId(encodeMessage(OPTIONS.chainId, item)), status: "pending" };
    });
    if (Array.isArray(body)) response.end(JSON.stringify(answers));
    else response.writeHead(body.amount === "7" ? 422 : 202).end(JSON.stringify(answers[0]));
  });
  const payments = Array.from({ length: 2_500 }, (_, index) => {
    const payment = { ...signed.payment, amount: `${index}` };
    return { id: computeId(encodeMessage(OPTIONS.chainId, payment)), payment };
  });
  const { signal } = context;
  const settleSingly = () =>
    Promise.all(
      payments.map((payment) => client.settlePayment(payment, signal).catch((error) => error)),
    );
  for (const settle of [() => client.settlePayments(payments, signal), settleSingly]) {
    requestCount = 0;
    for (const [index, result] of (await settle()).entries()) {
      if (index === 7) assert(result instanceof NotAcceptedError);
      else assert.deepEqual(result, { id: payments[index]?.id, status: "finalized" });
    }
    assert(requestCount < 100, `requestCount is ${requestCount}`);
  }
});
