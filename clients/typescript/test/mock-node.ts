// Mock nodes on loopback.

import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { Client, Wallet } from "../src/index.js";

export const CHAIN_ID = "11".repeat(32);
/** One hour ahead of slot 0. */
const FAST_CLOCK = { current_slot: 900, slot_duration_ms: 4_000, clock_offset_ms: 3_600_000 };
const PROGRESS = { time_ms: 0, genesis_time_ms: 0, sync_state: "ready", finalized: { height: 2 } };
export const OPTIONS = { chainId: CHAIN_ID, retryDelayMs: 1, stallTimeoutMs: 300 };
export const wallet = Wallet.deriveDevnet(0);
export const signed = wallet.signPayment(CHAIN_ID, { recipient: wallet.account, amount: 1n }, 15);

export async function startNode(
  context: TestContext,
  handleRequest: RequestListener,
  chainId = CHAIN_ID,
  statusFields = {},
) {
  const server = createServer((request, response) => {
    if (request.url === "/v1/status")
      response.end(
        JSON.stringify({
          chain_id: chainId,
          first_retained_height: 9,
          ...FAST_CLOCK,
          ...PROGRESS,
          ...statusFields,
        }),
      );
    else handleRequest(request, response);
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function createClient(context: TestContext, ...handlers: RequestListener[]) {
  return new Client(
    await Promise.all(handlers.map((handler) => startNode(context, handler))),
    OPTIONS,
  );
}

export function sendStatus(response: ServerResponse, status: string) {
  const id = /[0-9a-f]{64}/.exec(`${response.req.url}`)?.[0] ?? signed.id;
  response.end(JSON.stringify({ id, status }));
}

/** Sends `prefix`, and then 50 spaces a second without end. */
export function sendTricklingBody(response: ServerResponse, prefix = "") {
  response.write(prefix);
  const timer = setInterval(() => response.write(" "), 20);
  response.on("close", () => clearInterval(timer));
}

export function createRefusal(status: number, code: string): RequestListener {
  return (_, response) =>
    response.writeHead(status).end(JSON.stringify({ error: { code, message: code } }));
}

export function formatEvent(height: number, fields = {}) {
  return `event: finalized_block\nid: ${height}\ndata: ${JSON.stringify({ height, slot: height, payments: [], ...fields })}\n\n`;
}
