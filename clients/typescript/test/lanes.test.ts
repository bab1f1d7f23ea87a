// The lane writer and drafts, against the model.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import {
  Draft,
  getLaneStart,
  LaneError,
  type LaneSigner,
  type Operation,
  type Transaction,
  TransactionSigner,
  Wallet,
} from "../src/index.js";
import { listSignerSubsets } from "../src/lanes/draft.js";
import { type LaneOptions, LaneWriter } from "../src/lanes/writer.js";
import { NO_LANE } from "../src/transaction-format.js";
import { ModelChain } from "./lane-model.js";
import { CHAIN_ID, createClient, createRefusal, wallet } from "./mock-node.js";

const TIMEOUT = { timeout: 240_000 };
const SEED_COUNT = 25;
const START = getLaneStart("may");
setMaxListeners(0);

const formatRecipient = (index: number) => `${index}`.padStart(64, "0");

function createRows(rowCount: number, getRecipient = formatRecipient): Operation[] {
  const row = { type: "transfer", amount: "10", reference: "00".repeat(16) } as const;
  return Array.from({ length: rowCount }, (_, index) => ({
    ...row,
    recipient: getRecipient(index),
  }));
}

function startChain(context: TestContext, seed = 0): ModelChain {
  const chain = new ModelChain(START, seed);
  context.after(() => chain.stopChain());
  return chain;
}

function writeRows(
  chain: ModelChain,
  rows: Operation[],
  options: LaneOptions = {},
  signer: LaneSigner = TransactionSigner.from(wallet),
) {
  const timedOptions = { timeoutMs: TIMEOUT.timeout, ...options };
  return new LaneWriter(
    chain.createNetwork(rows),
    signer,
    START,
    rows,
    timedOptions,
  ).writeOperations();
}

/** Pays an edited copy of the payroll, may be killed, and checks its verdict. */
async function runCommand(chain: ModelChain, rowCount: number): Promise<void> {
  const [rows, controller] = [
    createRows(rowCount + 20 * chain.drawInteger(2)),
    new AbortController(),
  ];
  if (chain.drawInteger(3) === 0) rows.splice(chain.drawInteger(rowCount), 1);
  await chain.waitForSlots(chain.drawInteger(4));
  if (chain.drawInteger(3) === 0)
    chain.waitForSlots(chain.drawInteger(3)).then(() => controller.abort());
  const isPrefix = (prefix: Operation[], list: Operation[]) =>
    isDeepStrictEqual(prefix, list.slice(0, prefix.length));
  try {
    await writeRows(chain, rows, { signal: controller.signal });
    assert(isPrefix(rows, chain.applied), "a command succeeded with unpaid rows");
  } catch (error) {
    if (error === controller.signal.reason) return;
    if (!(error instanceof LaneError) || error.code === "undecided") throw error;
    if (error.code === "mismatch") assert(!isPrefix(chain.applied, rows));
    else assert(!chain.pool.some(({ command }) => command === rows), "rejected rows are in flight");
  }
}

test("edited, concurrent and killed payrolls pay no row twice", TIMEOUT, async (context) => {
  for (let seed = 0; seed < SEED_COUNT; seed++) {
    const chain = startChain(context, seed);
    const rowCount = 2 + chain.drawInteger(200);
    [chain.faultProbability, chain.frozenAccount] = [
      0.1 * chain.drawInteger(3),
      formatRecipient(chain.drawInteger(400)),
    ];
    await Promise.all([0, 1, 2].map(() => runCommand(chain, rowCount)));
    await chain.waitForSlots(40);
    [chain.faultProbability, chain.frozenAccount] = [0, ""];
    const paid = new Set(chain.applied.map((row) => JSON.stringify(row)));
    assert.equal(paid.size, chain.applied.length, `seed ${seed}`);
    const rows = [
      ...chain.applied,
      ...createRows(rowCount).filter((row) => !paid.has(JSON.stringify(row))),
    ];
    await writeRows(chain, rows);
    assert.deepEqual(chain.applied, rows, `seed ${seed}`);
    chain.stopChain();
  }
});

test("a frozen recipient is named and can be removed", TIMEOUT, async (context) => {
  const [chain, rows] = [startChain(context), createRows(200)];
  chain.frozenAccount = formatRecipient(100);
  await assert.rejects(writeRows(chain, rows), {
    code: "rejected",
    declineCode: "frozen",
    operationIndex: 100,
  });
  assert.equal((await writeRows(chain, rows.toSpliced(100, 1))).appliedCount, 199);
  await assert.rejects(writeRows(chain, rows), { code: "mismatch" });
});

test(
  "transactions shrink to the chain's limit unless they are atomic",
  TIMEOUT,
  async (context) => {
    const [chain, rows] = [startChain(context), createRows(100)];
    chain.maxOperationCount = 8;
    for (const part of [rows, rows.slice(0, 20)])
      await assert.rejects(writeRows(chain, part, { isAtomic: true }), { code: "rejected" });
    await writeRows(chain, rows);
    assert.deepEqual(chain.applied, rows);
  },
);

test("a lane that is longer than the operations gives no count", TIMEOUT, async (context) => {
  const chain = startChain(context);
  await writeRows(chain, createRows(130));
  await assert.rejects(writeRows(chain, createRows(100)), {
    code: "mismatch",
    message: /has applied 130 operations/,
    progress: undefined,
  });
});

test("a lane that cannot be read is undecided", TIMEOUT, async (context) => {
  const chain = startChain(context);
  chain.faultProbability = 1;
  await assert.rejects(writeRows(chain, createRows(1), { timeoutMs: 50 }), { code: "undecided" });
});

test("two signer subsets pay a draft once", TIMEOUT, async (context) => {
  const [chain, wallets] = [startChain(context), [1, 2, 3].map(Wallet.deriveDevnet)];
  const operations = createRows(70, () => wallet.account);
  const signer_subsets = listSignerSubsets(
    { keys: wallets.map(({ account }) => account), threshold: 2 },
    operations,
  );
  const slots = { first_expiry_slot: 15, last_expiry_slot: 3_015 };
  const terms = {
    chain_id: CHAIN_ID,
    sender: wallet.account,
    position: START,
    operations,
    signer_subsets,
    ...slots,
  };
  const texts = wallets.map((signer) => {
    const copy = new Draft({ version: 1, terms, signatures: {} });
    copy.addSignatures(signer);
    assert.equal(copy.completeSubset, undefined);
    assert.throws(() => copy.addSignatures(wallet), /is no signer/);
    return JSON.stringify(copy);
  });
  const parseCopy = (index: number) => new Draft(JSON.parse(`${texts[index]}`));
  assert.throws(
    () => new Draft(JSON.parse(`${texts[0]}`.replace('"10"', '"11"'))),
    /not for this draft's terms/,
  );
  await chain.waitForSlots(200);
  const submissions = [1, 2].map((index) => {
    const draft = parseCopy(0);
    draft.mergeSignatures(parseCopy(index));
    return writeRows(chain, operations, {}, draft);
  });
  await Promise.all(submissions);
  assert.deepEqual(chain.applied, operations);
});

test("the zero lane, which has no record, is refused", TIMEOUT, async (context) => {
  const [chain, rows] = [startChain(context), createRows(70)];
  const signer = TransactionSigner.from(wallet);
  const writer = new LaneWriter(chain.createNetwork(rows), signer, NO_LANE, rows, {});
  await assert.rejects(writer.writeOperations(), { code: "rejected", message: /lane is zero/ });
  assert.deepEqual(chain.applied, []);
});

/** Each run has the type, the amount and the count of equal operations. */
function createOperations(runs: [string, number, number][] = []): Operation[] {
  return runs.flatMap(([type, amount, count]) => {
    const row = { type, amount: `${amount}`, reference: "00".repeat(16) };
    const operations: Record<string, object> = {
      mint: row,
      set_signers: { type, keys: [wallet.account], threshold: 1 },
      transfer: { ...row, recipient: wallet.account },
    };
    return Array(count).fill(operations[type]);
  });
}

function signDraft(name: string, operations: Operation[]): Draft {
  const terms = {
    chain_id: CHAIN_ID,
    sender: wallet.account,
    position: getLaneStart(name),
    operations,
    signer_subsets: [[wallet.account]],
    first_expiry_slot: 15,
    last_expiry_slot: 3_015,
  };
  const draft = new Draft({ version: 1, terms, signatures: {} });
  draft.addSignatures(wallet);
  return draft;
}

const CASES_FILE = new URL("../../../lane-writer-cases.json", import.meta.url);
for (const writerCase of JSON.parse(readFileSync(CASES_FILE, "utf8"))) {
  const { name, balance, earlier_operations, draft, operations } = writerCase;
  test(name, TIMEOUT, async (context) => {
    const chain = startChain(context);
    chain.balance = balance;
    await writeRows(chain, createOperations(earlier_operations));
    chain.followerHeight = 0;
    const signer = draft && signDraft(draft.name, createOperations(draft.operations));
    const verdict = await writeRows(chain, createOperations(operations), {}, signer).then(
      () => "paid",
      (error) => error.code,
    );
    assert.deepEqual(
      [verdict, chain.applied.length],
      [writerCase.verdict, writerCase.applied_count],
    );
  });
}

test("a timeout beyond the range of a timer does not end a write", TIMEOUT, async (context) => {
  for (const timeoutMs of [Infinity, 2 ** 31]) {
    const rows = createRows(200);
    assert.equal((await writeRows(startChain(context), rows, { timeoutMs })).appliedCount, 200);
  }
});

test("a draft is valid through its last expiry slot", () => {
  const draft = signDraft("may", createOperations([["transfer", 1, 1]]));
  const signAt = (slot: number) =>
    draft.signPrefix(CHAIN_ID, slot + 15, START, draft.terms.operations);
  assert.equal(signAt(3_015).transaction.expiry_slot, 3_015);
  assert.throws(() => signAt(3_016), /the draft has expired/);
});

test("a draft is submitted without the signature of a replaced key", async (context) => {
  const wallets = [1, 2, 3].map(Wallet.deriveDevnet);
  const keys = wallets.map(({ account }) => account).sort();
  const operations = createRows(1, () => wallet.account);
  const signer_subsets = listSignerSubsets({ keys, threshold: 2 }, operations);
  const terms = { ...signDraft("may", operations).terms, signer_subsets };
  const draft = new Draft({ version: 1, terms, signatures: {} });
  for (const signer of wallets) draft.addSignatures(signer);
  const signers = { keys: keys.filter((key) => key !== draft.completeSubset?.[0]), threshold: 2 };
  const submittedSigners: string[][] = [];
  const client = await createClient(context, async (request, response) => {
    if (request.method !== "POST")
      return response.end(JSON.stringify({ ...NO_LANE, balance: "10", signers, height: 2 }));
    const [{ signatures }] = (await json(request)) as [Transaction];
    submittedSigners.push(signatures.map(({ key }) => key));
    return createRefusal(400, "malformed")(request, response);
  });
  await assert.rejects(client.submitDraft(draft), { code: "rejected" });
  assert.deepEqual(submittedSigners[0], signers.keys);
});

test("a name keeps its lane, and is refused if it is new and has another lane in another case", async (context) => {
  const url = new URL("../../../lane-name-cases.json", import.meta.url);
  const cases: { name: string; folded: string; lane: string }[] = JSON.parse(
    readFileSync(url, "utf8"),
  );
  const createLaneClient = (count: number) =>
    createClient(context, (_, response) => response.end(JSON.stringify({ count, height: 2 })));
  const [withUnusedLanes, withUsedLanes] = [await createLaneClient(0), await createLaneClient(1)];
  for (const { name, folded, lane } of cases) {
    assert.equal((await withUsedLanes.getLaneStart(wallet.account, name)).lane, lane);
    const start = withUnusedLanes.getLaneStart(wallet.account, name);
    if (lane === getLaneStart(folded).lane) assert.equal((await start).lane, lane);
    else await assert.rejects(start, { code: "rejected", message: new RegExp(`as "${folded}"`) });
  }
});

test("a name that an earlier release has paid in another case is refused", async (context) => {
  for (const [paidName, name] of [
    ["Straße", "STRASSE"],
    ["İKİNCİ", "ikinci"],
    ["Kasım", "KASIM"],
  ] as const) {
    const client = await createClient(context, ({ url }, response) =>
      response.end(JSON.stringify({ count: Number(url?.includes(getLaneStart(paidName).lane)) })),
    );
    await assert.rejects(client.getLaneStart(wallet.account, name), {
      code: "rejected",
      message: new RegExp(`as "${paidName.toLowerCase()}"`),
    });
  }
});
