// Posts each finalized payment to an account to a URL: in order, at least once, and signed.
//
// The cursor passes a block only after the receiver has acknowledged all of its payments, so a crash
// repeats deliveries and loses none. The receiver drops repeats by `webhook-id`, the payment's id.

import { setTimeout as sleep } from "node:timers/promises";
import { createAuthorization } from "../src/endpoint.js";
import { type Block, Client, type Cursor, getCursorAfter, type Hex } from "../src/index.js";
import { commitState, loadState } from "./state-file.js";
import { signDelivery } from "./webhook-signature.js";

const DELIVERY_TIMEOUT_MS = 15_000;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 60_000;
const MIN_SECRET_LENGTH = 32;

interface WebhookState extends Cursor {
  chainId: Hex;
}

/** Repeats the request until the receiver answers with a 2xx status. */
async function deliverEvent(url: URL, secret: string, id: Hex, body: string): Promise<void> {
  for (let delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
    try {
      const response = await fetch(url.origin + url.pathname + url.search, {
        method: "POST",
        body,
        headers: {
          "content-type": "application/json",
          ...createAuthorization(url),
          ...signDelivery(secret, id, body),
        },
        redirect: "manual",
        signal: AbortSignal.timeout(DELIVERY_TIMEOUT_MS),
      });
      await response.body?.cancel();
      if (response.ok) return;
      console.error(`retrying delivery ${id} after HTTP status ${response.status}`);
    } catch (error) {
      console.error(`retrying delivery ${id} after ${(error as Error).cause ?? error}`);
    }
    await sleep(delayMs);
  }
}

async function deliverBlock(url: URL, secret: string, block: Block): Promise<void> {
  for (const payment of block.payments.filter(({ status }) => status === "finalized")) {
    const data = { ...payment, height: block.height, block_root: block.root };
    await deliverEvent(
      url,
      secret,
      payment.id,
      JSON.stringify({ type: "payment.finalized", data }),
    );
    console.log(`delivered ${payment.id}`);
  }
}

const [directory, account, firstHeight, urlText = "", ...nodes] = process.argv.slice(2);
const secret = process.env.WEBHOOK_SECRET ?? "";
const isHttpUrl = URL.canParse(urlText) && /^https?:$/.test(new URL(urlText).protocol);
if (!directory || !account || !isHttpUrl || nodes.length === 0) {
  console.error("usage: node webhook.js DIRECTORY ACCOUNT FIRST_HEIGHT WEBHOOK_URL NODE_URL...");
  process.exit(2);
}
if (secret.length < MIN_SECRET_LENGTH) {
  console.error(`WEBHOOK_SECRET must have at least ${MIN_SECRET_LENGTH} characters`);
  process.exit(2);
}
const savedState = loadState<WebhookState>(directory);
const client = new Client(nodes, {
  chainId: savedState?.chainId,
  retryTimeoutMs: Infinity,
  onFailure: (error) => console.error(`retrying after ${error.message}`),
});
const { chainId, ...cursor } = savedState ?? {
  chainId: (await client.getNodeStatus()).chain_id,
  fromHeight: Number(firstHeight),
};
// A fork, or a cursor that all nodes have pruned, ends the process.
for await (const block of client.followPayments(account, cursor)) {
  await deliverBlock(new URL(urlText), secret, block);
  commitState(directory, { chainId, ...getCursorAfter(block) });
}
