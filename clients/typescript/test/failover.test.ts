// Failures that a devnet cannot produce on demand, from mock nodes on loopback.

import assert from "node:assert/strict";
import type { RequestListener, ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { parseBlocks } from "../src/events.js";
import { Client, NotAcceptedError, UndecidedError } from "../src/index.js";
import { SubmissionWindow } from "../src/submission-window.js";
import {
  createClient,
  createRefusal,
  formatEvent,
  OPTIONS,
  sendStatus,
  signed,
  startNode,
  wallet,
} from "./mock-node.js";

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

test("a password is sent and never printed", async (context) => {
  let authorization: string | undefined;
  const url = await startNode(context, (request, response) => {
    authorization = request.headers.authorization;
    response.writeHead(401).end();
  });
  const client = new Client([url.replace("//", "//user:s%40secret@")], { retryTimeoutMs: 0 });
  const hidesPassword = (value: unknown) => !inspect(value, { depth: 9 }).includes("secret");
  await assert.rejects(client.getBalance(wallet.account), hidesPassword);
  assert.equal(authorization, `Basic ${btoa("user:s@secret")}`);
  for (const invalid of ["ftp://user:secret@host", "user:secret", "user:1/secret@host"])
    assert.throws(() => new Client([invalid]), hidesPassword);
});

test("credentials need an explicit scheme", () => {
  for (const url of ["user:secret@127.0.0.1:1", " secret@127.0.0.1:1"])
    assert.throws(
      () => new Client([url]),
      ({ message }: Error) => message.includes("without a scheme") && !message.includes("secret"),
    );
});

test("a receipt is awaited at a node that lags", async (context) => {
  const client = await createClient(context, (request, response) =>
    request.url?.endsWith("/receipt?wait_ms=300")
      ? sendStatus(response, "finalized")
      : createRefusal(404, "not_found")(request, response),
  );
  assert.equal((await client.fetchReceipt(signed.id)).id, signed.id);
});

test("an overdue answer or block is requested from other nodes", {
  timeout: 60_000,
}, async (context) => {
  // No timeout ends within the test, so only a hedged request reaches the last node.
  const startNodes = async (...handlers: RequestListener[]) => {
    const urls = await Promise.all(handlers.map((handler) => startNode(context, handler)));
    return new Client(urls, { requestTimeoutMs: 100_000, stallTimeoutMs: 100_000 });
  };
  const staySilent = () => {};
  const startPaymentNodes = () =>
    startNodes(staySilent, staySilent, (_, response) => sendStatus(response, "finalized"));
  assert.equal((await (await startPaymentNodes()).getPaymentStatus(signed.id)).status, "finalized");
  const startMs = performance.now();
  assert.equal((await (await startPaymentNodes()).waitForPayment(signed.id)).status, "finalized");
  // The mock's clock is at the start of a slot, so the next block is due in 6.5 s.
  assert(performance.now() - startMs >= 6_400);

  const client = await startNodes(
    (_, response) => response.write(formatEvent(1, { slot: 0 })),
    staySilent,
    (_, response) => response.write(formatEvent(2, { slot: 1 })),
  );
  for await (const block of client.followPayments(wallet.account, { fromHeight: 1 })) {
    if (block.height === 2) break;
  }
});

test("concurrent signing calls each get their own payment or error", async (context) => {
  const client = await createClient(context, () => {});
  const signAmount = (amount: bigint) =>
    client.signPayment(wallet, { recipient: wallet.account, amount }).then(
      ({ payment }) => payment.amount,
      (error) => error.name,
    );
  assert.deepEqual(await Promise.all([1n, 2n, 3n].map(signAmount)), ["1", "2", "3"]);
  assert.deepEqual(await Promise.all([1n, 0n, 3n].map(signAmount)), ["1", "RangeError", "3"]);
});

test("undecided and new payments never share a request", async (context) => {
  const amounts = new Set<string>();
  /** For each request, whether each of its payments is a retry. */
  const requests: boolean[][] = [];
  const client = await createClient(context, async (request, response) => {
    const payments: { amount: string }[] = [JSON.parse(await text(request))].flat();
    requests.push(payments.map(({ amount }) => amounts.has(amount)));
    for (const { amount } of payments) amounts.add(amount);
    response.writeHead(504).end();
  });
  const submissions = Array.from({ length: 40 }, async (_, index) => {
    const transfer = { recipient: wallet.account, amount: BigInt(index + 1) };
    const payment = wallet.signPayment(OPTIONS.chainId, transfer, 15);
    await new Promise((resolve) => setTimeout(resolve, 2 * index));
    await assert.rejects(client.submitPayment(payment), UndecidedError);
  });
  await Promise.all(submissions);
  assert(requests.flat().includes(true));
  assert(requests.every((areRetries) => new Set(areRetries).size === 1));
});

test("an answer is neither given up nor requested again while its bytes arrive", async (context) => {
  let requestCount = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let isRunning = true;
  context.after(() => {
    isRunning = false;
  });
  const advanceClock = async () => {
    while (isRunning) {
      context.mock.timers.tick(10);
      // The mocks and the client run in these turns, so a stalled process causes no timeout.
      for (let turn = 0; turn < 300; turn++) await setImmediate();
    }
  };
  void advanceClock();
  // The body takes 6 s of virtual time, against a request timeout of 5 s and a hedge delay of 4 s.
  const sendSlowly: RequestListener = async (_, response) => {
    requestCount += 1;
    for (const character of JSON.stringify({ balance: "1", height: 2 }).padEnd(60)) {
      response.write(character);
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
    response.end();
  };
  const startSlowNode = () =>
    startNode(context, sendSlowly, undefined, { slot_duration_ms: 16_000 });
  const client = new Client([await startSlowNode(), await startSlowNode()], { retryTimeoutMs: 0 });
  await client.getNodeStatus();
  assert.equal((await client.getBalance(wallet.account)).balance, 1n);
  assert.equal(requestCount, 1);
});

test("a bulk settlement sends one batch until the first answer", async (context) => {
  let receivedCount = 0;
  const countPayments: RequestListener = async (request) => {
    const body = await text(request).catch(() => "");
    receivedCount += body.split("signature").length - 1;
  };
  const url = await startNode(context, countPayments, undefined, { slot_duration_ms: 600_000 });
  const client = new Client([url], { requestTimeoutMs: 600_000 });
  await client.getNodeStatus();
  const controller = new AbortController();
  const settlement = client.settlePayments(Array(3_000).fill(signed), controller.signal);
  while (receivedCount < 1_000) await sleep(10);
  await sleep(1_000);
  controller.abort();
  await assert.rejects(settlement, { name: "AbortError" });
  assert.equal(receivedCount, 1_000);
});

test("the submission window grows at a constant latency", async (context) => {
  let timeMs = 0;
  context.mock.method(performance, "now", () => timeMs);
  const [window, answers] = [new SubmissionWindow(), [] as (() => void)[]];
  for (let index = 0; index < 7_000; index++)
    window
      .runSubmission(
        10_000,
        () => new Promise<void>((resolve) => answers.push(resolve)),
        context.signal,
      )
      .catch(() => {});
  for (const expectedSize of [1_000, 2_000, 4_000]) {
    await sleep(0);
    assert.equal(answers.length, expectedSize);
    timeMs += 11_000;
    for (const sendAnswer of answers.splice(0)) sendAnswer();
  }
});

test("a refused settlement leaves the submission window", { timeout: 120_000 }, async (context) => {
  let receivedCount = 0;
  const refusePayments: RequestListener = async (request, response) => {
    const body = await text(request).catch(() => "");
    receivedCount += body.split("signature").length - 1;
    createRefusal(429, "overloaded")(request, response);
  };
  const url = await startNode(context, refusePayments, undefined, { slot_duration_ms: 600_000 });
  const client = new Client([url], {
    retryDelayMs: 600_000,
    retryTimeoutMs: Infinity,
    requestTimeoutMs: 600_000,
  });
  await client.getNodeStatus();
  client.settlePayments(Array(3_000).fill(signed), context.signal).catch(() => {});
  while (receivedCount < 3_000) await sleep(10, undefined, { signal: context.signal });
  assert.equal(receivedCount, 3_000);
});

test("a clock offset of less than a slot still corrects the slot", async (context) => {
  for (const [time_ms, clock_offset_ms, expected] of [
    [41_000, -3_500, 26],
    [41_000, -2_500, 25],
    [41_000, 1_500, 24],
  ]) {
    const url = await startNode(context, () => {}, undefined, {
      time_ms,
      clock_offset_ms,
      current_slot: 10,
    });
    const { payment } = await new Client([url]).signPayment(wallet, {
      recipient: wallet.account,
      amount: 1n,
    });
    assert.equal(payment.expiry_slot, expected);
  }
});
