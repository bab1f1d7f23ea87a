// "Not paid" and "complete" are reported only on the evidence of a node of the right chain.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { Client, NotAcceptedError, type StatementOptions, UndecidedError } from "../src/index.js";
import { CHAIN_ID, createRefusal, sendStatus, signed, startNode, wallet } from "./mock-node.js";

const OTHER_CHAIN_ID = "22".repeat(32);

function createClient(...urls: string[]) {
  return new Client(urls, { retryTimeoutMs: 0, requestTimeoutMs: 60_000 });
}

/** Refuses each submission with `code`, and answers each lookup with `status`. */
function createLookup(httpStatus: number, code: string, status: string): RequestListener {
  return (request, response) =>
    request.method === "POST"
      ? createRefusal(httpStatus, code)(request, response)
      : sendStatus(response, status);
}

function createStatement(height: number, is_open_ended: boolean): RequestListener {
  return (_, response) =>
    response.end(JSON.stringify({ payments: [], next_cursor: null, height, is_open_ended }));
}

test("an error of a gateway is no refusal", async (context) => {
  for (const code of [504, "GatewayTimeout", "not_found"]) {
    const url = await startNode(context, createRefusal(504, code as string));
    await assert.rejects(createClient(url).submitPayment(signed), UndecidedError);
  }
});

test("a URL without a status route refuses nothing", async (context) => {
  const url = await startNode(context, createRefusal(404, "not_found"));
  await assert.rejects(createClient(`${url}/v1`).settlePayment(signed), UndecidedError);
});

test("a refusal without a lookup does not hide a finalized payment", async (context) => {
  const settleAt = async (status: string) =>
    createClient(
      await startNode(context, createLookup(400, "bad_signature", status)),
    ).settlePayment(signed);
  assert.equal((await settleAt("finalized")).status, "finalized");
  await assert.rejects(settleAt("unknown"), NotAcceptedError);
});

test("a client of another chain decides nothing about a stored payment", async (context) => {
  for (const [httpStatus, code] of [
    [400, "bad_signature"],
    [422, "insufficient_funds"],
    [422, "expired"],
  ] as const) {
    const url = await startNode(context, createLookup(httpStatus, code, "expired"), OTHER_CHAIN_ID);
    await assert.rejects(createClient(url).settlePayment(signed), UndecidedError);
  }
});

test("a node of another chain that takes over a URL decides nothing", async (context) => {
  const wrongChain = { code: "wrong_chain" };
  const cases: [(client: Client) => Promise<unknown>, object][] = [
    [(client) => client.settlePayment(signed), UndecidedError],
    [(client) => client.getPaymentStatus(signed.id), wrongChain],
    [(client) => client.waitForPayment(signed.id), wrongChain],
    [(client) => client.getBalance(wallet.account), wrongChain],
    [(client) => client.listAccountPayments(wallet.account).next(), wrongChain],
  ];
  for (const [sendRequest, expected] of cases) {
    const fields = { chain_id: CHAIN_ID };
    const handler = createLookup(422, "insufficient_funds", "expired");
    const client = createClient(await startNode(context, handler, CHAIN_ID, fields));
    await client.getNodeStatus();
    fields.chain_id = OTHER_CHAIN_ID;
    await assert.rejects(sendRequest(client), expected);
  }
});

test("a statement that is open below a passed bound is a failure of its node", async (context) => {
  const fields = { genesis_time_ms: Date.now() - 401_000, finalized: { height: 2, slot: 99 } };
  const lagging = await startNode(context, createStatement(2, true), CHAIN_ID, fields);
  const current = await startNode(context, createStatement(3, false), CHAIN_ID, fields);
  const readEnd = async (bounds: StatementOptions, ...urls: string[]) =>
    (
      await createClient(...urls)
        .listAccountPayments(wallet.account, bounds)
        .next()
    ).value;
  for (const bounds of [{ beforeHeight: 4 }, { beforeTimeMs: Date.now() - 1 }]) {
    await assert.rejects(readEnd(bounds, lagging), { code: "syncing" });
    assert.deepEqual(await readEnd(bounds, lagging, current), { height: 3, is_open_ended: false });
  }
  const futureBounds = { beforeHeight: 1_000_000, beforeTimeMs: Date.now() + 86_400_000 };
  assert.deepEqual(await readEnd(futureBounds, lagging), { height: 2, is_open_ended: true });
});

test("the expiry slot follows the clock of a healthy node", async (context) => {
  const healthy = await startNode(context, () => {});
  const chooseSlot = async (...urls: string[]) =>
    (await createClient(...urls).signPayment(wallet, { recipient: wallet.account, amount: 1n }))
      .payment.expiry_slot;
  // Long slots keep the time that the other nodes get from deciding the test.
  const clock = { current_slot: 1_000, clock_offset_ms: 0, slot_duration_ms: 240_000 };
  for (const fault of [{ sync_state: "syncing" }, { is_stale: true }, { diagnosis: {} }]) {
    const isolated = await startNode(context, () => {}, CHAIN_ID, { ...clock, ...fault });
    assert.equal(await chooseSlot(isolated, healthy), 15);
    assert.equal(await chooseSlot(isolated), 1_015);
  }
});

test("each payment of an undecided batch gets its own result", async (context) => {
  const results = [
    { id: signed.id, status: "pending" },
    null,
    { error: { code: "insufficient_funds", message: "" } },
  ];
  const body = JSON.stringify({ status: "undecided", message: "", results });
  const client = createClient(
    await startNode(context, (_, response) => response.writeHead(504).end(body)),
  );
  await client.getNodeStatus();
  const outcomes = results.map(() =>
    client.submitPayment(signed).then(
      ({ status }) => status,
      ({ name }) => name,
    ),
  );
  assert.deepEqual(await Promise.all(outcomes), ["pending", "UndecidedError", "NotAcceptedError"]);
});

test("equal transfers, which would be one payment, are refused", async (context) => {
  const client = createClient(await startNode(context, () => {}));
  const transfer = { recipient: wallet.account, amount: 1n, reference: "07".repeat(16) };
  await assert.rejects(
    client.signPayments(wallet, [transfer, transfer]),
    /transfers\[1\] equals transfers\[0\]/,
  );
});

test("equal transfers of separate calls are separate payments", async (context) => {
  const client = createClient(await startNode(context, () => {}));
  const transfer = { recipient: wallet.account, amount: 1n, reference: "07".repeat(16) };
  const calls = [0, 1].flatMap(() => [
    client.signPayment(wallet, transfer),
    client.signPayments(wallet, [transfer]).then(([signed]) => signed),
    client.signTransaction(wallet, [{ type: "transfer", ...transfer }]),
  ]);
  assert.equal(new Set((await Promise.all(calls)).map((signed) => signed?.id)).size, 6);
});

test("the status of another payment is not taken for this one's", async (context) => {
  const urls = [
    { id: "00".repeat(32), status: "finalized" },
    { id: signed.id, status: "declined" },
  ].map((answer) => startNode(context, (_, response) => response.end(JSON.stringify(answer))));
  const nodes = await Promise.all(urls);
  assert.equal((await createClient(...nodes).submitPayment(signed)).status, "declined");
  assert.equal((await createClient(...nodes).getPaymentStatus(signed.id)).status, "declined");
});

test("a cursor whose height is no integer is refused", async (context) => {
  const client = createClient(await startNode(context, createRefusal(404, "not_found")));
  const cursor = JSON.parse('{"fromHeight": "3"}');
  await assert.rejects(client.followPayments(wallet.account, cursor).next(), /fromHeight is "3"/);
});

test("the refusal of a lagging node does not deny a stored payment", async (context) => {
  const fields = { current_slot: 902, finalized: { height: 2, checkpoint_slot: 1 } };
  const url = await startNode(
    context,
    createLookup(422, "insufficient_funds", "finalized"),
    CHAIN_ID,
    fields,
  );
  await assert.rejects(createClient(url).settlePayment(signed), UndecidedError);
});

test("a follower stops if the chain has become shorter than its cursor", async (context) => {
  const fields = { finalized: { height: 2, slot: 10 } };
  const url = await startNode(context, (_, response) => response.end(), CHAIN_ID, fields);
  const options = { fromHeight: 50, parentRoot: CHAIN_ID, signal: AbortSignal.timeout(30_000) };
  await assert.rejects(createClient(url).followPayments(wallet.account, options).next(), {
    name: "ForkError",
    height: 49,
  });
});

test("a limit that lasts for minutes ends a settlement with its cause", async (context) => {
  const error = { code: "overloaded", message: "max_new_accounts_per_slot", retry_after_s: 900 };
  const url = await startNode(context, (request, response) =>
    request.url?.endsWith("/batch")
      ? response.end(JSON.stringify([{ error }, { error }]))
      : response.writeHead(429).end(JSON.stringify({ error })),
  );
  for (const payments of [[signed], [signed, signed]]) {
    const client = new Client([url], { retryTimeoutMs: 3_600_000 });
    for (const result of await client.settlePayments(payments)) {
      assert.ok(result instanceof NotAcceptedError);
      assert.equal(result.cause.retryAfterS, 900);
    }
  }
});
