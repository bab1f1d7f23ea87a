// Waits that last longer than one request.

import assert from "node:assert/strict";
import type { IncomingMessage, ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { OPTIONS, sendStatus, startNode } from "./mock-node.js";

const TIMEOUT = { timeout: 60_000 };
const LONG_TIMEOUTS = { stallTimeoutMs: 600_000, requestTimeoutMs: 600_000 };

/** Answers after the request's `wait_ms`, if that ends within the test. */
function endShortWait(request: IncomingMessage, response: ServerResponse, body: string): void {
  const waitMs = Number(request.url?.split("wait_ms=")[1]);
  const createItem = (id?: string) => ({ id, status: "pending" });
  const answer = body
    ? JSON.parse(body).map(createItem)
    : createItem(/[0-9a-f]{64}/.exec(`${request.url}`)?.[0]);
  if (waitMs < TIMEOUT.timeout) setTimeout(() => response.end(JSON.stringify(answer)), waitMs);
}

test(
  "a wait that has moved to a silent node asks the first node again",
  TIMEOUT,
  async (context) => {
    let hasMoved = false;
    const urls = [
      await startNode(context, (_, response) =>
        sendStatus(response, hasMoved ? "finalized" : "pending"),
      ),
      await startNode(context, () => {
        hasMoved = true;
      }),
    ];
    const client = new Client(urls, { ...OPTIONS, requestTimeoutMs: 600_000 });
    assert.equal(
      (await client.waitForPayment("ff".repeat(32), context.signal)).status,
      "finalized",
    );
  },
);

for (const [platform, connectionCount] of [
  ["a browser", 3],
  ["Node.js", 12],
] as const) {
  test(
    `12 separate waits use up to ${connectionCount} connections in ${platform}`,
    TIMEOUT,
    async (context) => {
      const { signal } = context;
      if (platform === "a browser") Reflect.set(globalThis, "location", {});
      context.after(() => Reflect.deleteProperty(globalThis, "location"));
      /** The URL and the body of each open request. */
      const requests = new Map<object, string>();
      const url = await startNode(context, async (request, response) => {
        requests.set(
          response.on("close", () => requests.delete(response)),
          "",
        );
        const body = await text(request).catch(() => "");
        if (requests.has(response)) requests.set(response, request.url + body);
        endShortWait(request, response, body);
      });
      const client = new Client([url], LONG_TIMEOUTS);
      const ids: string[] = [];
      const isAwaited = (id: string) => [...requests.values()].some((text) => text.includes(id));
      for (let index = 10; index < 22; index++) {
        const id = `${index}`.repeat(32);
        ids.push(id);
        client.waitForPayment(id, signal).catch(() => {});
        while (!ids.every(isAwaited) || requests.size > connectionCount)
          await sleep(10, undefined, { signal });
      }
      assert.equal(ids.filter(isAwaited).length, 12);
      if (platform === "Node.js")
        assert.equal(requests.size, connectionCount, "a wait was aborted");
    },
  );
}

for (const platform of ["a browser", "Node.js"]) {
  test(
    `new waits keep a wait whose answer is in transit in ${platform}`,
    TIMEOUT,
    async (context) => {
      const { signal } = context;
      if (platform === "a browser") Reflect.set(globalThis, "location", {});
      context.after(() => Reflect.deleteProperty(globalThis, "location"));
      const requests: string[] = [];
      const url = await startNode(context, async (request, response) => {
        const body = await text(request).catch(() => "");
        if (requests.push(request.url + body) === 1) response.write('{"status":"finalized",');
        else endShortWait(request, response, body);
      });
      const client = new Client([url], LONG_TIMEOUTS);
      const countRequests = (id: string) => requests.filter((text) => text.includes(id)).length;
      for (let index = 10; index < 16; index++) {
        const id = `${index}`.repeat(32);
        client.waitForPayment(id, signal).catch(() => {});
        while (countRequests(id) === 0) await sleep(10, undefined, { signal });
      }
      assert.equal(countRequests("10".repeat(32)), 1, "the wait was repeated");
    },
  );
}
