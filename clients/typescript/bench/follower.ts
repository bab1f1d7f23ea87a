// The time that a follower takes for one block, from a mock node that has its JSON ready.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Client } from "../src/index.js";

const KEY = "11".repeat(32);

function encodeEvent(paymentCount: number): Buffer {
  const payments = Array.from({ length: paymentCount }, (_, index) => ({
    id: randomBytes(32).toString("hex"),
    sender: randomBytes(32).toString("hex"),
    recipient: KEY,
    amount: `${index}`,
    expiry_slot: 15,
    reference: randomBytes(16).toString("hex"),
    status: "finalized",
  }));
  return Buffer.from(
    `event: finalized_block\ndata: ${JSON.stringify({ height: 1, payments })}\n\n`,
  );
}

for (const paymentCount of [12_000, 100_000, 262_144]) {
  const [event, status] = [
    encodeEvent(paymentCount),
    JSON.stringify({ chain_id: KEY, slot_duration_ms: 4_000 }),
  ];
  const server = createServer((request, response) =>
    response.end(request.url === "/v1/status" ? status : event),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client([`127.0.0.1:${(server.address() as AddressInfo).port}`]);
  const startMs = performance.now();
  for await (const { payments } of client.followPayments(KEY, { fromHeight: 1 })) {
    console.log(
      `TypeScript follower, ${paymentCount} payments: ${Math.round(performance.now() - startMs)} ms`,
    );
    assert.equal(
      payments.filter(({ amount }, index) => amount === `${index}`).length,
      paymentCount,
    );
    break;
  }
  server.close().closeAllConnections();
}
