// A shop that releases each order exactly once, and only for a finalized payment.
//
// The directory stands for the shop's database. An order is the file orders/<reference>, which
// holds its price. Its release is the line in state.json that a fulfilment process would act on.
// Releases and the next height are committed together, so a crash neither repeats nor loses one.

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
import { type BlockPayment, Client, type Hex } from "../src/index.js";

export interface ShopState {
  chainId?: Hex;
  nextHeight: number;
  /** The id of the payment for each released order, by reference. */
  releases: Record<Hex, Hex>;
}

function syncPath(path: string): void {
  const descriptor = openSync(path, "r");
  fsyncSync(descriptor);
  closeSync(descriptor);
}

function loadState(directory: string): ShopState {
  const path = join(directory, "state.json");
  return existsSync(path)
    ? JSON.parse(readFileSync(path, "utf8"))
    : { nextHeight: 1, releases: {} };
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

async function runShop(directory: string, account: Hex, nodes: string[]): Promise<void> {
  const state = loadState(directory);
  const client = new Client(nodes, {
    chainId: state.chainId,
    retryTimeoutMs: Infinity,
    onFailure: (error) => console.error(`retrying after ${error.message}`),
  });
  state.chainId ??= (await client.getNodeStatus()).chain_id;
  for await (const block of client.followPayments(account, { fromHeight: state.nextHeight })) {
    const messages: string[] = [];
    for (const payment of block.payments) {
      const reason = findRejectionReason(directory, state, payment);
      if (!reason) state.releases[payment.reference] = payment.id;
      messages.push(
        reason ? `ignored payment ${payment.id}: ${reason}` : `released order ${payment.reference}`,
      );
    }
    state.nextHeight = block.height + 1;
    commitState(directory, state);
    for (const message of messages) console.log(message);
  }
}

const [directory, account, ...nodes] = process.argv.slice(2);
if (directory && account && nodes.length > 0) {
  await runShop(directory, account, nodes);
} else {
  console.error("usage: node checkout.js DIRECTORY ACCOUNT NODE_URL...");
  process.exitCode = 2;
}
