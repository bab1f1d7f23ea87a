// The table of failover cases that the Rust client must pass too. Its fields are described in
// crates/client/tests/failover/shared_cases.rs.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { CHAIN_ID, createRefusal, sendTricklingBody, signed, startNode } from "./mock-node.js";

interface FailoverCase {
  name: string;
  nodes: string[][];
  slot_duration_ms?: number;
  retry_delay_ms?: number;
  is_wait?: boolean;
  client_count?: number;
  round_count?: number;
  concurrent_call_count?: number;
  expected_result: string | null;
  expected_lookup_ranges?: [number, number | null][];
  expected_sorted_lookup_counts?: number[];
}

/** No timer of this duration ends within a test. */
const LONG_MS = 600_000;
const HTTP_STATUSES: Record<string, number> = {
  malformed: 400,
  pruned: 410,
  overloaded: 429,
  bad_gateway: 502,
  syncing: 503,
  no_finality: 503,
};

async function startMockNode(context: TestContext, answers: string[], slotDurationMs: number) {
  const node = { url: "", lookupCount: 0 };
  let answerCount = 0;
  const handleRequest: RequestListener = async (request, response) => {
    const ids = request.method === "POST" ? (JSON.parse(await text(request)) as string[]) : null;
    node.lookupCount += ids?.length ?? 1;
    const answer = `${answers[answerCount % answers.length]}`;
    if (answer === "silent") return;
    if (answer === "trickling") return sendTricklingBody(response);
    answerCount++;
    const [httpStatus, item] = [HTTP_STATUSES[answer], { id: signed.id, status: answer }];
    if (httpStatus) createRefusal(httpStatus, answer)(request, response);
    else response.end(JSON.stringify(ids?.map(() => item) ?? item));
  };
  const clock = { slot_duration_ms: slotDurationMs, clock_offset_ms: 0 };
  node.url = await startNode(context, handleRequest, CHAIN_ID, clock);
  return node;
}

/** A client that knows the slot duration. Until it does, it hedges after 1 s. */
async function connectClient(urls: string[], retryDelayMs: number) {
  for (;;) {
    const options = { retryDelayMs, requestTimeoutMs: LONG_MS, stallTimeoutMs: LONG_MS };
    const [client, startMs] = [new Client(urls, options), performance.now()];
    await client.getNodeStatus();
    if (performance.now() - startMs < 900) return client;
  }
}

async function runCase(context: TestContext, entry: FailoverCase) {
  const { slot_duration_ms = LONG_MS, expected_lookup_ranges: ranges = [] } = entry;
  const nodes = await Promise.all(
    entry.nodes.map((answers) => startMockNode(context, answers, slot_duration_ms)),
  );
  const getCounts = () => nodes.map((node) => node.lookupCount);
  const controller = new AbortController();
  context.after(() => controller.abort());
  const sendCall = (client: Client) =>
    client[entry.is_wait ? "waitForPayment" : "getPaymentStatus"](
      signed.id,
      controller.signal,
    ).then(
      (response) => response.status,
      (error) => error.code,
    );
  const urls = nodes.map((node) => node.url);
  for (let clientIndex = 0; clientIndex < (entry.client_count ?? 1); clientIndex++) {
    const client = await connectClient(urls, entry.retry_delay_ms ?? LONG_MS);
    for (let roundIndex = 0; roundIndex < (entry.round_count ?? 1); roundIndex++) {
      if (roundIndex > 0) await sleep(10);
      const length = entry.concurrent_call_count ?? 1;
      const calls = Array.from({ length }, () => sendCall(client));
      if (entry.expected_result !== null)
        assert.deepEqual(new Set(await Promise.all(calls)), new Set([entry.expected_result]));
    }
  }
  const hasMinCounts = () => ranges.every(([min], index) => Number(getCounts()[index]) >= min);
  if (entry.expected_result === null) {
    while (!hasMinCounts()) await sleep(10, undefined, { signal: context.signal });
    await sleep(slot_duration_ms);
  }
  const counts = getCounts();
  const hasMaxCounts = ranges.every(([, max], index) => Number(counts[index]) <= (max ?? Infinity));
  assert.ok(hasMinCounts() && hasMaxCounts, `the look-up counts are ${counts}`);
  if (entry.expected_sorted_lookup_counts) {
    counts.sort((left, right) => left - right);
    assert.deepEqual(counts, entry.expected_sorted_lookup_counts);
  }
}

const table = readFileSync(new URL("../../../failover-cases.json", import.meta.url), "utf8");
for (const entry of JSON.parse(table) as FailoverCase[])
  test(entry.name, { timeout: 60_000 }, (context) => runCase(context, entry));
