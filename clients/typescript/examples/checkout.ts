// A shop that releases each order exactly once, and only for a finalized payment.
//
// The directory stands for the shop's database. An order is the file orders/<reference>, which
// holds its price. Its release is the line in state.json that a fulfilment process would act on.
// Releases and the cursor are committed together, so a crash neither repeats nor loses one.

import {
  closeSync,
  existsSync,
  fsyncSync,
  openSync,
  readFileSync,
  renameSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type BlockPayment, Client, type Hex, NodeError } from "../src/index.js";

const RETRY_DELAY_MS = 1_000;

export interface ShopState {
  chainId?: Hex;
  nextHeight: number;
  /** The root of the block before `nextHeight`. The shop stops if the chain no longer has it. */
  parentRoot?: Hex;
  /** The id of the payment for each released order, by reference. */
  releases: Record<Hex, Hex>;
}

function syncPath(path: string): void {
  const descriptor = openSync(path, "r");
  fsyncSync(descriptor);
  closeSync(descriptor);
}

function loadState(directory: string): ShopState | undefined {
  const path = join(directory, "state.json");
  return existsSync(path) ? JSON.parse(readFileSync(path, "utf8")) : undefined;
}

function commitState(directory: string, state: ShopState): void {
  const temporaryPath = join(directory, "state.json.tmp");
  writeFileSync(temporaryPath, JSON.stringify(state, null, 2));
  syncPath(temporaryPath);
  renameSync(temporaryPath, join(directory, "state.json"));
  syncPath(directory);
}

/** Why `payment` releases nothing; undefined if it pays an open order. */
function findRejectionReason(
  directory: string,
  state: ShopState,
  payment: BlockPayment,
): string | undefined {
  if (payment.status !== "finalized") return `its status is ${payment.status}`;
  const orderPath = join(directory, "orders", payment.reference);
  if (!/^[0-9a-f]{32}$/.test(payment.reference) || !existsSync(orderPath))
    return "no order has its reference";
  if (payment.reference in state.releases) return "the order is already paid";
  const price = readFileSync(orderPath, "utf8").trim();
  if (!/^\d+$/.test(price))
    throw new Error(`${orderPath} holds ${JSON.stringify(price)}, expected an integer price`);
  return BigInt(payment.amount) < BigInt(price)
    ? `its amount is below the price ${price}`
    : undefined;
}

async function releaseOrders(
  client: Client,
  directory: string,
  account: string,
  state: ShopState,
): Promise<void> {
  state.chainId ??= (await client.getNodeStatus()).chain_id;
  const cursor = { fromHeight: state.nextHeight, parentRoot: state.parentRoot };
  for await (const block of client.followPayments(account, cursor)) {
    const messages: string[] = [];
    for (const payment of block.payments) {
      const reason = findRejectionReason(directory, state, payment);
      if (!reason) state.releases[payment.reference] = payment.id;
      messages.push(
        reason ? `ignored payment ${payment.id}: ${reason}` : `released order ${payment.reference}`,
      );
    }
    state.nextHeight = block.height + 1;
    state.parentRoot = block.root;
    commitState(directory, state);
    for (const message of messages) console.log(message);
  }
}

/** A new shop starts at the oldest block of any node that answers. Undefined if none does. */
async function createState(nodes: string[]): Promise<ShopState | undefined> {
  const options = { retryTimeoutMs: 0, onFailure: reportFailure };
  const requests = nodes.map((url) => new Client([url], options).getNodeStatus().catch(() => []));
  const statuses = (await Promise.all(requests)).flat();
  const chainId = statuses[0]?.chain_id;
  if (!chainId) return undefined;
  const heights = statuses
    .filter((status) => status.chain_id === chainId)
    .map((status) => status.first_retained_height);
  const nextHeight = Math.max(1, Math.min(...heights));
  if (nextHeight > 1)
    console.error(`starting at height ${nextHeight}: the nodes have pruned earlier payments`);
  return { chainId, nextHeight, releases: {} };
}

function reportFailure(error: NodeError): void {
  console.error(`retrying after ${error.message}`);
}

async function runShop(directory: string, account: string, nodes: string[]): Promise<void> {
  for (; ; await sleep(RETRY_DELAY_MS)) {
    const savedState = loadState(directory);
    const state = savedState ?? (await createState(nodes));
    if (!state) continue;
    const client = new Client(nodes, {
      chainId: state.chainId,
      retryTimeoutMs: savedState ? Infinity : 0,
      onFailure: reportFailure,
    });
    try {
      return await releaseOrders(client, directory, account, state);
    } catch (error) {
      // Only a new shop chooses its height again. One with a saved cursor would lose payments.
      if (!(error instanceof NodeError) || savedState) throw error;
    }
  }
}

const [directory, account, ...nodes] = process.argv.slice(2);
if (directory && account && nodes.length > 0) {
  await runShop(directory, account, nodes);
} else {
  console.error("usage: node checkout.js DIRECTORY ACCOUNT NODE_URL...");
  process.exitCode = 2;
}
