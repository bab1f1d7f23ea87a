// Concurrent calls that share a request.

import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { OPTIONS, signed, startNode } from "./mock-node.js";

test("an invalid payment does not fail the others of its request", async (context) => {
  const bodies: unknown[] = [];
  const url = await startNode(context, async (request, response) => {
    const payments = (await json(request)) as unknown[];
    bodies.push(payments);
    response.end(JSON.stringify(payments.map(() => ({ id: signed.id, status: "pending" }))));
  });
  const client = new Client([url], { ...OPTIONS, retryTimeoutMs: 0, requestTimeoutMs: 60_000 });
  const longText = "\u00e9".repeat(600);
  const results = [{}, { amount: 1n }, { memo: longText }, { reference: longText }].map((fields) =>
    client
      .submitPayment({ ...signed, payment: Object.assign({}, signed.payment, fields as object) })
      .then(
        (response) => response.status,
        (error) => error.cause.code,
      ),
  );
  assert.deepEqual(await Promise.all(results), ["pending", "pending", "pending", "malformed"]);
  assert.deepEqual(bodies, [Array(3).fill(signed.payment)]);
});
