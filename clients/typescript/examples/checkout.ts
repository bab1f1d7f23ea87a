// A shop that releases each order exactly once, and only for a finalized payment.
//
// The directory stands for the shop's database. An order is the file orders/<reference>, which
// holds its price. Its release is the line in state.json that a fulfilment process would act on.
// Releases and the cursor are committed together, so a crash neither repeats nor loses one.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type BlockPayment, Client, type Hex, NodeError } from "../src/index.js";
import { commitState, loadState, readOptionalFile } from "./state-file.js";

const RETRY_DELAY_MS = 1_000;

export interface ShopState {
  chainId?: Hex;
  /** The shop has read no block below this height, because the nodes that answered had pruned it. */
  firstHeight?: number;
  nextHeight: number;
  /** The root of the block before `nextHeight`. The shop stops if the chain no longer has it. */
  parentRoot?: Hex;
  /** The id of the payment for each released order, by reference. */
  releases: Record<Hex, Hex>;
}

/** Why `payment` releases nothing; undefined if it pays an open order. */
function findRejectionReason(
  directory: string,
  state: ShopState,
  payment: BlockPayment,
): string | undefined {
  if (payment.status !== "finalized") return `its status is ${payment.status}`;
  const price = /^[0-9a-f]{32}$/.test(payment.reference)
    ? readOptionalFile(join(directory, "orders"), payment.reference)?.trim()
    : undefined;
  if (price === undefined) return "no order has its reference";
  if (payment.reference in state.releases) return "the order is already paid";
  if (!/^\d+$/.test(price))
    throw new Error(
      `orders/${payment.reference} holds ${JSON.stringify(price)}, expected an integer price`,
    );
  return BigInt(payment.amount) < BigInt(price)
    ? `its amount is below the price ${price}`
    : undefined;
}

/** Commits the releases for `payments` together with the rest of `state`. */
function commitPayments(directory: string, state: ShopState, payments: BlockPayment[]): void {
  const messages: string[] = [];
  for (const payment of payments) {
    // An interrupted backfill reads its blocks again.
    if (state.releases[payment.reference] === payment.id) continue;
    const reason = findRejectionReason(directory, state, payment);
    if (!reason) state.releases[payment.reference] = payment.id;
    messages.push(
      reason ? `ignored payment ${payment.id}: ${reason}` : `released order ${payment.reference}`,
    );
  }
  commitState(directory, state);
  for (const message of messages) console.log(message);
}

/** Commits each block from the cursor in `state`, and yields after each. */
async function* releaseOrders(
  client: Client,
  directory: string,
  account: string,
  state: ShopState,
): AsyncGenerator<void> {
  state.chainId ??= (await client.getNodeStatus()).chain_id;
  const cursor = { fromHeight: state.nextHeight, parentRoot: state.parentRoot };
  for await (const block of client.followPayments(account, cursor)) {
    state.nextHeight = block.height + 1;
    state.parentRoot = block.root;
    commitPayments(directory, state, block.payments);
    yield;
  }
}

/** Waits until the node at `url` is ready, and reads its blocks below `state.firstHeight`. */
async function backfillOrders(
  url: string,
  directory: string,
  account: string,
  state: ShopState,
): Promise<void> {
  const client = new Client([url], { chainId: state.chainId, retryTimeoutMs: 0 });
  const getFirstHeight = () => state.firstHeight ?? 1;
  /** Halved after `syncing`, since the node may lack the oldest of the blocks that it would retain. */
  let maxBlockCount = getFirstHeight();
  /** The ranges below a gap that this process has read. `state.firstHeight` stays above the gap. */
  const completedRanges = new Set<string>();
  for (; getFirstHeight() > 1; await sleep(RETRY_DELAY_MS)) {
    try {
      const status = await client.getNodeStatus();
      if (status.sync_state !== "ready") continue;
      const gaps = (status.sync_progress?.missing_heights ?? []).filter(
        (gap) => gap.first < getFirstHeight(),
      );
      const isAtGap = gaps.some((gap) => gap.last + 1 >= getFirstHeight());
      for (const [index, gap] of isAtGap ? [...gaps.entries()].reverse() : []) {
        const fromHeight = Math.max(status.first_retained_height, (gaps[index - 1]?.last ?? 0) + 1);
        const range = `${fromHeight}..${gap.first}`;
        if (fromHeight >= gap.first || completedRanges.has(range)) continue;
        for await (const block of client.followPayments(account, { fromHeight })) {
          if (block.payments.length > 0) commitPayments(directory, state, block.payments);
          if (block.height + 1 >= gap.first) break;
        }
        completedRanges.add(range);
      }
      const fromHeight = Math.max(
        1,
        status.first_retained_height,
        getFirstHeight() - maxBlockCount,
      );
      if (fromHeight >= getFirstHeight()) return;
      for await (const block of client.followPayments(account, { fromHeight })) {
        if (block.height >= getFirstHeight()) break;
        if (block.payments.length > 0) commitPayments(directory, state, block.payments);
      }
      state.firstHeight = Math.min(fromHeight, getFirstHeight());
      commitState(directory, state);
      maxBlockCount *= 2;
    } catch (error) {
      if (!(error instanceof NodeError)) throw error;
      if (error.code === "syncing") maxBlockCount = Math.ceil(maxBlockCount / 2);
    }
  }
}

/** A new shop starts at the oldest block of any ready node. Undefined if there is none. */
async function createState(nodes: string[]): Promise<ShopState | undefined> {
  const options = { retryTimeoutMs: 0, onFailure: reportFailure };
  const requests = nodes.map((url) => new Client([url], options).getNodeStatus().catch(() => []));
  const statuses = (await Promise.all(requests)).flat();
  const chainId = statuses[0]?.chain_id;
  const heights = statuses
    .filter((status) => status.chain_id === chainId && status.sync_state === "ready")
    // The other nodes may have pruned the blocks after a stale node's tip.
    .filter((status) => !status.is_stale)
    // A node that lacks older blocks may never get them.
    .map((status) =>
      status.sync_progress ? status.finalized.height + 1 : status.first_retained_height,
    );
  if (heights.length === 0) return undefined;
  const nextHeight = Math.max(1, Math.min(...heights));
  if (nextHeight > 1)
    console.error(`starting at height ${nextHeight}: no ready node has all earlier blocks`);
  return { chainId, firstHeight: nextHeight, nextHeight, releases: {} };
}

function reportFailure(error: NodeError): void {
  console.error(`retrying after ${error.message}`);
}

async function runShop(directory: string, account: string, nodes: string[]): Promise<void> {
  const startBackfills = (state: ShopState) => {
    // They share `state` with the follower, and a rejection ends the process.
    for (const url of nodes) void backfillOrders(url, directory, account, state);
    return state;
  };
  let savedState = loadState<ShopState>(directory);
  if (savedState) startBackfills(savedState);
  for (; ; await sleep(RETRY_DELAY_MS)) {
    const isNew = !savedState;
    const state = savedState ?? (await createState(nodes));
    if (!state) continue;
    const client = new Client(nodes, {
      chainId: state.chainId,
      retryTimeoutMs: isNew ? 0 : Infinity,
      onFailure: reportFailure,
    });
    try {
      for await (const _ of releaseOrders(client, directory, account, state))
        savedState ??= startBackfills(state);
    } catch (error) {
      // Only a new shop chooses its height again. One with a saved cursor would lose payments.
      if (!(error instanceof NodeError) || !isNew) throw error;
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
