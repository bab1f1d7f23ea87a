// Payment URIs, followers without a filter, and the webhook example.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { signDelivery, verifyDelivery } from "../examples/webhook-signature.js";
import { formatPaymentUri, parsePaymentUri } from "../src/index.js";
import { createClient, formatEvent, startNode, wallet } from "./mock-node.js";

const TIMEOUT = { timeout: 120_000 };
const [ROOT, SECRET] = ["aa".repeat(32), "s".repeat(32)];
const WEBHOOK_SCRIPT = fileURLToPath(new URL("../examples/webhook.js", import.meta.url));

test("the payment URIs of both clients are parsed or refused", () => {
  const file = new URL("../../../payment-uri-cases.json", import.meta.url);
  for (const { uri, canonical, error } of JSON.parse(readFileSync(file, "utf8"))) {
    if (canonical) assert.equal(formatPaymentUri(parsePaymentUri(uri)), canonical);
    else assert.throws(() => parsePaymentUri(uri), new RegExp(error), uri);
  }
});

test("a follower without a filter names no recipient", TIMEOUT, async (context) => {
  const client = await createClient(context, (request, response) =>
    response.write(formatEvent(3, { root: request.url })),
  );
  const blocks = client.followBlocks({ fromHeight: 3, signal: context.signal });
  assert.equal((await blocks.next()).value.root, "/v1/events?from_height=3");
});

test("a delivery that is altered, old or signed with another secret is refused", () => {
  const headers = signDelivery(SECRET, "id", "body");
  assert(verifyDelivery(SECRET, headers, "body"));
  assert(!verifyDelivery(SECRET, headers, "other"));
  assert(!verifyDelivery("other", headers, "body"));
  assert(!verifyDelivery(SECRET, { ...headers, "webhook-id": "other" }, "body"));
  assert(!verifyDelivery(SECRET, signDelivery(SECRET, "id", "body", 0), "body"));
  assert(!verifyDelivery(SECRET, {}, "body"));
});

test("a webhook URL's credentials are sent, and never logged", TIMEOUT, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "slotfin-webhook-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const payments = [{ id: "a", status: "finalized" }];
  const node = await startNode(context, (_, response) =>
    response.write(formatEvent(1, { root: ROOT, parent_root: ROOT, payments })),
  );
  const headers: unknown[] = [];
  const receiver = await startNode(context, (request, response) => {
    response.writeHead(headers.push(request.headers.authorization) === 1 ? 500 : 204).end();
  });
  const url = receiver.replace("://", "://shop:hunter2%40@");
  const args = [WEBHOOK_SCRIPT, directory, wallet.address, "1", url, node];
  const child = spawn(process.execPath, args, { env: { WEBHOOK_SECRET: SECRET } });
  context.after(() => child.kill());
  const delivery = once(child.stdout, "data");
  assert.match(`${await once(child.stderr, "data")}`, /^retrying delivery a after HTTP status 500/);
  await delivery;
  child.kill("SIGKILL");
  await once(child, "close");
  assert.deepEqual(headers, Array(2).fill(`Basic ${btoa("shop:hunter2@")}`));
});

test("a killed webhook repeats only its unfinished block", TIMEOUT, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "slotfin-webhook-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const node = await startNode(context, (request, response) => {
    const fromHeight = Number(/from_height=(\d+)/.exec(`${request.url}`)?.[1]);
    for (let height = fromHeight; height <= 3; height++) {
      const statuses = Object.entries({ a: "finalized", b: "declined", c: "finalized" });
      const payments = statuses.map(([name, status]) => ({ id: `${height}${name}`, status }));
      response.write(formatEvent(height, { root: ROOT, parent_root: ROOT, payments }));
    }
  });
  const [events, acknowledgedIds] = [new EventEmitter(), [] as string[]];
  const faults = new Map(Object.entries({ "1c": "error", "2c": "silence", "3c": "silence" }));
  const receiver = await startNode(context, async (request, response) => {
    const body = await text(request);
    const { id } = JSON.parse(body).data;
    assert(verifyDelivery(SECRET, request.headers, body) && request.headers["webhook-id"] === id);
    const fault = faults.get(id);
    faults.delete(id);
    if (fault === "silence") return void events.emit("silence");
    if (!fault) acknowledgedIds.push(id);
    response.writeHead(fault ? 500 : 204).end();
  });
  for (let runIndex = 0; runIndex < 2; runIndex++) {
    const args = [WEBHOOK_SCRIPT, directory, wallet.address, "1", receiver, node];
    const env = { WEBHOOK_SECRET: SECRET };
    const child = spawn(process.execPath, args, { env, stdio: "ignore" });
    context.after(() => child.kill());
    await once(events, "silence");
    child.kill("SIGKILL");
    await once(child, "close");
  }
  assert.deepEqual(acknowledgedIds, ["1a", "1c", "2a", "2a", "2c", "3a"]);
});
