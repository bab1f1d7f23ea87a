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
import { type BlockPayment, Client, type Hex, NodeError } from "../src/index.js";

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

async function runShop(directory: string, account: string, nodes: string[]): Promise<void> {
  const state = loadState(directory) ?? { nextHeight: 1, releases: {} };
  const client = new Client(nodes, {
    chainId: state.chainId,
    retryTimeoutMs: Infinity,
    onFailure: (error) => console.error(`retrying after ${error.message}`),
  });
  for (;;) {
    try {
      return await releaseOrders(client, directory, account, state);
    } catch (error) {
      // Only a new shop may skip pruned blocks. One with a saved cursor would lose payments.
      if (!(error instanceof NodeError && error.code === "pruned") || loadState(directory))
        throw error;
      const { first_retained_height } = await client.getNodeStatus();
      if (first_retained_height <= state.nextHeight) throw error;
      state.nextHeight = first_retained_height;
      console.error(
        `starting at height ${state.nextHeight}: the nodes have pruned earlier payments`,
      );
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
