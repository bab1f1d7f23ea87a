// Drives the dashboard of a running devnet in Chromium. The tests share one page and run in order.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";
import { chromium } from "playwright-core";
import { Devnet, NODE_COUNT, TIMEOUT_MS, waitUntil } from "./devnet.js";

/** The address of the key `abab…ab`, which has never been paid. */
const UNUSED_ADDRESS = "slotfin14w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w4sa2dq8z";
const ADDRESS = "slotfin1[a-z0-9]{58}";
const VIEWPORT = { width: 1320, height: 900 };

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_BIN });
const page = await browser.newPage({ viewport: VIEWPORT });
const devnet = new Devnet();
/** @type {Error[]} */
const scriptErrors = [];
const requestedOrigins = new Set();
page.setDefaultTimeout(TIMEOUT_MS);
page.on("pageerror", (error) => scriptErrors.push(error));
page.on("request", (request) => requestedOrigins.add(new URL(request.url()).origin));

/** @param {string} selector @param {string | RegExp} expectedText */
function waitForText(selector, expectedText) {
  return page.locator(selector, { hasText: expectedText }).waitFor();
}

/** @param {string} query */
async function submitQuery(query) {
  await page.getByLabel("Look up a payment").fill(query);
  await page.getByRole("button", { name: "Look up" }).click();
}

/** Edits the node's responses until the test ends. @param {string} path @param {(body: any) => void} editBody */
function editResponses(path, editBody) {
  return page.route(`**${path}`, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    editBody(json);
    await route.fulfill({ status: response.status(), json });
  });
}

function waitForNonEmptyBlock() {
  return waitUntil(async () => {
    const { finalized } = await devnet.fetchJson("/v1/status");
    const block = await devnet.fetchJson(`/v1/blocks/${finalized.height}`);
    return block.payment_count > 0 && block;
  });
}

/** Opens the dashboard of a node in the page. @param {number} nodeIndex @param {string} query */
async function openDashboard(nodeIndex, query = "") {
  await page.goto("about:blank");
  await page.goto(`${devnet.nodes[nodeIndex].api_url}/#lookup=${query}`);
}

/** @param {string} account @param {string} id @returns {Promise<StatementEntry>} */
function fetchStatementEntry(account, id) {
  return waitUntil(async () => {
    const { payments } = await devnet.fetchJson(
      `/v1/accounts/${account}/payments?order=desc&limit=1000`,
    );
    return payments?.find((/** @type {StatementEntry} */ entry) => entry.id === id);
  });
}

async function fetchCurrentSlot() {
  return (await devnet.fetchJson("/v1/status")).current_slot;
}

async function getTimelineSlot() {
  return Number((await page.locator("#timeline-title").innerText()).match(/\d+/)?.[0]);
}

describe("dashboard", () => {
  before(async () => {
    await devnet.waitUntilReady();
    await page.goto(devnet.url);
  });

  afterEach(async ({ name }) => {
    const directory = process.env.SCREENSHOT_DIR;
    if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  after(() => Promise.all([browser.close(), devnet.stopNodes()]));

  test("shows finality, latency, throughput and peers", async () => {
    await waitForText("#banner", "Finalizing");
    await waitForText("#latency strong", /\d\.\d s/);
    await waitForText("#throughput strong", /^[1-9]\d* tx\/s/);
    const firstText = await page.locator("#finalized strong").innerText();
    await waitUntil(
      async () => (await page.locator("#finalized strong").innerText()) !== firstText,
    );
    assert.equal(await page.locator("#peers li").count(), NODE_COUNT);
  });

  test("draws the proof tree in the five intervals", async () => {
    await waitForText("#timeline", /finalized: [\d,]+ ms/);
    const intervals = await page.locator("#timeline .heading").allTextContents();
    assert.deepEqual(intervals, ["propose", "vote", "aggregate", "merge", "confirm"]);
    await page.locator("#timeline .planned.leaf").first().waitFor();
  });

  test("counts refusals by cause", async () => {
    await fetch(`${devnet.url}/v1/payments/batch`, { method: "POST", body: "[{}, {}, {}]" });
    await waitForText("#refusals", "3 malformed");
  });

  test("shows a malformed id as text", async () => {
    await submitQuery("<b>order 7</b>");
    await waitForText("#lookup-result", 'id "<b>order 7</b>" is invalid');
    assert.equal(await page.locator("#lookup-result b").count(), 0);
  });

  test("looks up a finalized payment and links its receipt", async () => {
    const [payment] = (await waitForNonEmptyBlock()).payments;
    await submitQuery(` 0x${payment.id.toUpperCase()} `);
    await waitForText("#lookup-result", "finalized: the money moved");
    const receiptPath = await page.getByRole("link", { name: "receipt" }).getAttribute("href");
    assert.equal((await devnet.fetchJson(`/${receiptPath}`)).id, payment.id);
  });

  test("shows a payment's sender, recipient and amount, and links to the account", async () => {
    const [{ id, sender, recipient, amount }] = (await waitForNonEmptyBlock()).payments;
    await submitQuery(id);
    const expectedAmount = BigInt(amount).toLocaleString("en-US");
    const fields = `sender(${ADDRESS})${sender}recipient(${ADDRESS})${recipient}amount${expectedAmount}reference`;
    await waitForText("#lookup-result", new RegExp(fields));
    const [, , address] =
      `${await page.locator("#lookup-result").textContent()}`.match(fields) ?? [];
    assert.equal((await fetchStatementEntry(address, id)).recipient, recipient);
    await page.getByRole("link", { name: address }).first().click();
    await waitForText("#lookup-result", /Accountbalance[1-9]/);
    await editResponses(`/v1/accounts/${address}`, (account) => {
      account.balance = "18446744073709551615";
    });
    await waitForText("#lookup-result", "balance18,446,744,073,709,551,615");
  });

  test("shows the time of a payment", async () => {
    const { slot, payments } = await waitForNonEmptyBlock();
    const { genesis_time_ms, slot_duration_ms } = await devnet.fetchJson("/v1/status");
    await submitQuery(payments[0].id);
    const time = new Date(genesis_time_ms + slot * slot_duration_ms).toISOString();
    await waitForText("#lookup-result", `time${time.slice(0, 10)} ${time.slice(11, 19)} UTC`);
  });

  test("shows balance 0 for the recipient of a payment who has spent it", async () => {
    const [{ id }] = (await waitForNonEmptyBlock()).payments;
    await editResponses(`/v1/payments/${id}`, (status) => {
      status.payment.recipient = "ab".repeat(32);
    });
    await submitQuery(id);
    await page.getByRole("link", { name: UNUSED_ADDRESS }).click();
    await waitForText("#lookup-result", /^Accountbalance0/);
  });

  test("lists an account's recent payments, and links to each", async () => {
    const [{ id, recipient }] = (await waitForNonEmptyBlock()).payments;
    await submitQuery(recipient);
    await waitForText("#statement", /UTC(from |to )slotfin1\w+…[+−]?[\d,]+(finalized|declined)/);
    // Later payments would replace the rows.
    const entry = await fetchStatementEntry(recipient, id);
    await page.route(/payments\?order=desc/, (route) =>
      route.fulfill({ json: { payments: [entry] } }),
    );
    await page.locator(`#statement a[href$="${id}"]`).click();
    await waitForText("#lookup-result", "finalized: the money moved");
  });

  test("shows the supply, and links to the issuer", async () => {
    await waitForText("#supply", "1,000,000,000,000,000 · no issuer · no compliance");
    await editResponses("/v1/supply", (supply) => {
      supply.issuer = "ab".repeat(32);
    });
    // Each refresh replaces the link.
    await page.locator(`#supply a[href$="${UNUSED_ADDRESS}"]`).waitFor();
  });

  test("shows an account's freeze, signers and kinds of rows", async () => {
    const [key, zeroKey] = ["ab", "00"].map((byte) => byte.repeat(32));
    await editResponses(`/v1/accounts/${UNUSED_ADDRESS}`, (account) => {
      Object.assign(account, { is_frozen: true, signers: { keys: [zeroKey, key], threshold: 1 } });
    });
    const row = { id: key, amount: "7", status: "finalized", time_ms: 0, recipient: key };
    const payments = [
      { ...row, kind: "mint", direction: "credit", sender: zeroKey },
      { ...row, kind: "seize", direction: "debit", sender: key },
    ];
    await page.route(/payments\?order=desc/, (route) => route.fulfill({ json: { payments } }));
    await submitQuery(UNUSED_ADDRESS);
    await waitForText("#lookup-result", /^Frozen account.*signers1 of 2slotfin1/);
    await waitForText("#statement", /UTCmint\+7finalized.*UTCseize to slotfin1\w+…−7finalized/);
  });

  test("shows a declined transaction's operations, and links to its lane", async () => {
    const [{ id, sender }] = (await waitForNonEmptyBlock()).payments;
    const [account, lane] = ["ab".repeat(32), "07".repeat(16)];
    await editResponses(`/v1/payments/${id}`, (status) => {
      Object.assign(status, {
        status: "declined",
        decline_code: "frozen",
        operation_index: 1,
        payment: undefined,
      });
    });
    const operations = [
      { type: "set_frozen", account, is_frozen: true },
      { type: "transfer", recipient: account, amount: "1250" },
    ];
    await editResponses(`/v1/payments/${id}/receipt`, (receipt) => {
      receipt.transaction = { sender, lane, lane_count: 3, operations };
    });
    await submitQuery(id);
    await waitForText("#lookup-result", "reasonfrozendeclined operation1");
    await waitForText(
      "#lookup-result ol",
      `freeze ${UNUSED_ADDRESS}transfer 1,250 ${UNUSED_ADDRESS}`,
    );
    await page.getByRole("link", { name: `${lane} at 3` }).click();
    await waitForText("#lookup-result", "Unused laneapplied operations0");
  });

  test("keeps a look-up across a reload and Back, and links to it", async () => {
    const { height, payments } = await waitForNonEmptyBlock();
    await submitQuery(payments[0].id);
    await submitQuery(`${height}`);
    await page.reload();
    await waitForText("#lookup-result", `Finalized block at height ${height}`);
    await page.goBack();
    await waitForText("#lookup-result", "finalized: the money moved");
    assert.equal(await page.getByLabel("Look up a payment").inputValue(), payments[0].id);
    const link = await page.getByRole("link", { name: "Link to this result" }).getAttribute("href");
    await page.goto("about:blank");
    await page.goto(`${devnet.url}/${link}`);
    await waitForText("#lookup-result", "finalized: the money moved");
  });

  test("looks up an address and a block, and refuses a mistyped address", async () => {
    await submitQuery(UNUSED_ADDRESS.toUpperCase());
    await waitForText("#lookup-result", "Accountbalance0");
    await submitQuery(UNUSED_ADDRESS.replace("w46", "w47"));
    await waitForText("#lookup-result", "checksum");
    const { height, payment_count, root } = await waitForNonEmptyBlock();
    await submitQuery(`${height}`);
    await waitForText(
      "#lookup-result",
      `payments${payment_count.toLocaleString("en-US")}root${root}`,
    );
  });

  test("known issue: a lane by its name is no mistyped address", { todo: true }, async () => {
    await openDashboard(0, `${UNUSED_ADDRESS}/deposit-1`);
    await waitForText("#lookup-result", /mistyped|lane/i);
    assert.doesNotMatch(`${await page.locator("#lookup-result").textContent()}`, /mistyped/);
  });

  test("says that no payment was found for a mistyped id", async () => {
    await submitQuery(`${"0".repeat(63)}1`);
    await waitForText("#lookup-result", /No payment with this id was found.*expired after slot 0/);
    const { current_slot } = await devnet.fetchJson("/v1/status");
    await submitQuery((current_slot + 100).toString(16).padStart(8, "0") + "ab".repeat(28));
    await waitForText("#lookup-result", /No payment with this id was found.*can still be included/);
  });

  test("shows the hex key of an emptied account as an account", async () => {
    const [{ sender }] = (await waitForNonEmptyBlock()).payments;
    await editResponses("/v1/accounts/*", (account) => {
      account.balance = "0";
    });
    await submitQuery(sender);
    await waitForText("#lookup-result", /^Accountbalance0/);
  });

  test("reports a look-up's timeout, then updates the result without input", async () => {
    const [{ id }] = (await waitForNonEmptyBlock()).payments;
    let state = "silent";
    await page.route(`**/v1/payments/${id}`, async (route) => {
      if (state === "pending") await route.fulfill({ json: { id, status: "pending" } });
      else if (state === "finalized") await route.continue();
    });
    await submitQuery(id);
    await waitForText("#lookup-result", "The node did not answer within 5 s");
    state = "pending";
    await waitForText("#lookup-result", "pending: held by this node");
    state = "finalized";
    await waitForText("#lookup-result", "finalized: the money moved");
  });

  test("pauses the timeline, with planned bars below measured ones, and goes back", async () => {
    await page.locator("#timeline .planned").first().waitFor();
    await page.getByRole("button", { name: "Pause" }).click();
    const slot = await getTimelineSlot();
    const [measuredBottom, plannedTop] = await page.evaluate(() => {
      /** @param {string} selector */
      const getBounds = (selector) =>
        [...document.querySelectorAll(selector)].map((bar) => bar.getBoundingClientRect());
      return [
        Math.max(...getBounds("#timeline .bar:not(.planned)").map(({ bottom }) => bottom)),
        Math.min(...getBounds("#timeline .planned").map(({ top }) => top)),
      ];
    });
    assert.ok(measuredBottom < plannedTop);
    assert.deepEqual(await page.locator("#timeline .section").allTextContents(), [
      "Measured",
      "Planned",
    ]);
    await waitUntil(
      async () =>
        Number((await page.locator("#identity").innerText()).split(" ").at(-1)) > slot + 1,
    );
    assert.equal(await getTimelineSlot(), slot);
    await page.getByRole("button", { name: "Previous" }).click();
    assert.ok((await getTimelineSlot()) < slot);
    await page.getByRole("button", { name: "Next" }).click();
    assert.equal(await getTimelineSlot(), slot);
    await page.getByRole("button", { name: "Resume" }).click();
    assert.ok((await getTimelineSlot()) > slot);
  });

  test("names the slowest step and each missed deadline", async () => {
    const times = {
      validated_ms: 900,
      voted_ms: 950,
      justified_ms: 3000,
      root_ms: null,
      finalized_ms: 3500,
    };
    await editResponses("/v1/slots", ({ slots }) => {
      for (const record of slots) Object.assign(record, times);
    });
    await waitForText("#slowest-step", "Slowest step: vote aggregation, 2,050 ms.");
    await waitForText(
      "#missed-deadlines",
      "Missed – block: 900 ms (deadline 800 ms); root proof: none (deadline 3,200 ms).",
    );
  });

  test("names the longest job, and keeps the labels of a fast slot apart", async () => {
    const times = {
      validated_ms: 9,
      voted_ms: 12,
      justified_ms: 30,
      root_ms: 35,
      finalized_ms: 60,
    };
    await editResponses("/v1/slots", ({ slots }) => {
      for (const record of slots) Object.assign(record, times);
    });
    await waitForText("#timeline", "finalized: 60 ms");
    await waitForText("#slowest-step", /longest job: [a-z ]+, [\d,]+ ms/);
    const boxes = await page.evaluate(() =>
      [...document.querySelectorAll("#timeline .milestone-label")]
        .map((label) => /** @type {SVGTextElement} */ (label).getBBox())
        .map(({ x, y, width, height }) => ({
          left: x,
          top: y,
          right: x + width,
          bottom: y + height,
        })),
    );
    assert.equal(boxes.length, 5);
    boxes.forEach((box, index) => {
      for (const other of boxes.slice(index + 1)) {
        const overlapX = Math.min(box.right, other.right) - Math.max(box.left, other.left);
        const overlapY = Math.min(box.bottom, other.bottom) - Math.max(box.top, other.top);
        assert.ok(overlapX <= 0 || overlapY <= 0, JSON.stringify([box, other]));
      }
    });
  });

  test("shows the chain's block for a slot that its node missed", async () => {
    await editResponses("/v1/slots", ({ slots }) => {
      for (const record of slots) Object.assign(record, { proposer: null, finalized_ms: null });
    });
    await waitForText(
      "#timeline-title",
      /payments, proposed by node \d; this node missed the slot/,
    );
    await page.locator("#history .missed").first().waitFor();
  });

  test("does not blame its own node for a stall of all nodes in a later epoch", async () => {
    await editResponses("/v1/status", (status) => {
      status.current_slot += 10;
    });
    await editResponses("/v1/peers", ({ peers }) => {
      for (const peer of peers) peer.finalized_round += 2 ** 32;
    });
    await waitForText("#banner", /Finality is stalled: (?!this node is behind)/);
  });

  test("names its own slow prover", async () => {
    await editResponses("/v1/aggregation", (report) => {
      report.job_time_percent = 450;
    });
    await waitForText("#banner", /slow provers[\s\S]*This node's proofs take 450%/);
    await waitForText("#peers li", /this node.*slow prover/);
  });

  test("shows slow uplinks and the active shedding", async () => {
    await editResponses("/v1/status", (status) => {
      const rates = { measured_mbit_s: 4, typical_mbit_s: 10 };
      status.uplink = { ...rates, is_slow: true, shedding: "no_confirm_round" };
    });
    await editResponses("/v1/peers", ({ peers }) => {
      Object.assign(peers[0], { upload_mbit_s: 3, has_slow_uplink: true });
    });
    await waitForText("#banner", /shed for uplinks of 10 Mbit\/s: no confirm round/);
    await waitForText("#peers", /this node.*4 Mbit\/s.*slow uplink · 3 Mbit\/s/);
  });

  test("claims nothing about votes at a follower", async () => {
    await editResponses("/v1/status", (status) => {
      Object.assign(status, { is_follower: true, live_stake: "0", diagnosis: null });
    });
    await waitForText("#banner", "Following normally");
    await page.locator("#participation").waitFor({ state: "hidden" });
  });

  test("shows a backfill", async () => {
    await editResponses("/v1/status", (status) => {
      status.sync_progress = { stage: "backfill", completed_count: 5, total_count: 1200 };
    });
    await waitForText("#banner", /fetching older history[\s\S]*5 of 1,200/);
  });

  test("shows the cause that the node reports", async () => {
    await editResponses("/v1/status", (status) => {
      status.sync_state = "syncing";
      status.diagnosis = { code: "history_unavailable", message: "no peer has <b>height 7</b>" };
    });
    await waitForText("#banner", /No peer has the history[\s\S]*no peer has <b>height 7<\/b>/);
    await waitForText("#throughput strong", "–");
  });

  test("shows the chain's throughput when a restart has left one slot record", async () => {
    await editResponses("/v1/slots", ({ slots }) => slots.splice(0, slots.length - 1));
    await page.route(/\/v1\/blocks\/\d+/, (route) => {
      const slot = Number(new URL(route.request().url()).pathname.split("/").at(-1));
      return route.fulfill({ json: { slot, root: `${slot}`, payment_count: 800 } });
    });
    await editResponses("/v1/status", (status) => {
      status.current_slot = 101;
      status.finalized = { checkpoint_slot: 100, slot: 100, height: 100, root: "100" };
    });
    await waitForText("#throughput strong", /^200 tx\/s/);
  });

  test("shows the validator set, and a pending change with names as text", async () => {
    await waitForText("#validator-summary", /epoch 0: .* on 4 nodes\. No change is pending/);
    await waitForText("#validators tr", /node-3.*25\.0%/);
    const { current_set } = await devnet.fetchJson("/v1/validators");
    const [first, ...others] = current_set.nodes;
    const nodes = [...others, { ...first, node: 4, name: "<b>east</b>" }];
    const next_set = { ...current_set, epoch: 1, nodes };
    const pending_change = { id: "ab".repeat(32), expiry_slot: 99, is_accepted: false, next_set };
    await page.route("**/v1/validators", (route) =>
      route.fulfill({ json: { current_set, pending_change } }),
    );
    await waitForText("#validator-summary", "Change ababababab awaits acceptances");
    await waitForText("#validators tr", /node-0.*leaves/);
    await waitForText("#validators tr", "<b>east</b>joins: 25.0%");
  });

  test("shows a completed change, and a retired node as retired", async () => {
    await editResponses("/v1/validators", (body) => {
      const [first, ...others] = body.current_set.nodes;
      const nodes = [...others, { ...first, node: 9, name: "west" }];
      const previous_set = { ...body.current_set, nodes };
      body.last_change = { id: "cd".repeat(32), height: 7, slot: 8, previous_set };
    });
    await editResponses("/v1/peers", ({ peers }) => {
      const retired = { node: 9, name: null, former_name: "west", stake: "0" };
      peers.push({ ...peers[0], ...retired, is_reachable: false, is_live: false });
    });
    await waitForText("#validator-summary", "change cdcdcdcdcd took effect at height 7");
    await waitForText("#validators tr", /node-0.*joined/);
    await waitForText("#validators tr", "westleft");
    await waitForText('#peers li[data-severity="inactive"]', /west.*retired/);
  });

  test("shows a change of stake alone", async () => {
    await editResponses("/v1/validators", (body) => {
      const previous_set = structuredClone(body.current_set);
      previous_set.nodes[1].stake += "0";
      body.last_change = { id: "ef".repeat(32), height: 1, slot: 1, previous_set };
    });
    await waitForText("#validators tr", /node-1.*changed stake/);
    await waitForText("#validators tr", /node-2.*stayed/);
  });

  test("warns of an id whose expiry slot is mistyped", async () => {
    const [{ id }] = (await waitForNonEmptyBlock()).payments;
    await submitQuery(`9${id.slice(1)}`);
    await waitForText("#lookup-result", "No payment with this id was found");
    assert.equal(await page.locator('#lookup-result [data-severity="healthy"]').count(), 0);
  });

  test("does not say that an observer missed a slot", async () => {
    await editResponses("/v1/status", (status) => {
      Object.assign(status, { node_index: null, signing_blocker: "no_validators" });
    });
    await editResponses("/v1/slots", ({ slots }) => {
      const times = { validated_ms: null, voted_ms: null, justified_ms: null, root_ms: null };
      for (const record of slots)
        Object.assign(record, times, { proposer: null, finalized_ms: 1234 });
    });
    await waitForText("#slowest-step", "finalization, 1,234 ms");
    await waitForText("#timeline-title", /proposed by node \d$/);
    await waitForText("#missed-deadlines", "No deadline was missed.");
  });

  test("does not say that a block that it voted for was finalized without it", async () => {
    await editResponses("/v1/slots", ({ slots }) => {
      for (const record of slots) record.finalized_ms = null;
    });
    await waitForText("#history", "finalized here with a later slot");
  });

  test("names an observer's wrong clock instead of a stall", async () => {
    await editResponses("/v1/status", (status) => {
      status.current_slot += 5;
      status.diagnosis = { code: "clock_skew", message: "correct the clock" };
      Object.assign(status, { signing_blocker: "no_validators", clock_offset_ms: 20_000 });
    });
    await waitForText("#banner", /clock is wrong[\s\S]*20,000 ms ahead of its peers' median\./);
  });

  test("does not report a stall on a removed node", async () => {
    await editResponses("/v1/status", (status) => {
      status.current_slot += 10;
      status.retirement = { may_stop: true };
    });
    await waitForText("#banner", /A change has removed this node[\s\S]*may be stopped/);
  });

  test("shows a latency in a wide bucket as a range, with the period that it covers", async () => {
    const name = "slotfin_finality_latency_seconds_bucket";
    const buckets = `${name}{le="32"} 0\n${name}{le="64"} 9\n${name}{le="+Inf"} 9`;
    const body = `lean_node_start_time_seconds 1\n${buckets}\n`;
    await page.route("**/metrics", (route) => route.fulfill({ body }));
    await waitForText("#latency", "p99 32.0–64.0 s");
    await page.evaluate(() => {
      const readTime = performance.now.bind(performance);
      performance.now = () => readTime() + 600_000;
    });
    await waitForText("#latency", /last [67]\d\d s/);
  });

  test("fits a narrow screen", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  test("says where to find an account's payments on a node without the index", async () => {
    await page.setViewportSize(VIEWPORT);
    await openDashboard(3, UNUSED_ADDRESS);
    await waitForText("#lookup-result", /Accountbalance0.*no account index.*observer/);
  });

  test("shows the slots during which its node was paused as missed", async () => {
    const missedSlot = (await fetchCurrentSlot()) + 2;
    await devnet.pauseNode(3, () =>
      waitUntil(async () => (await fetchCurrentSlot()) > missedSlot + 1),
    );
    await waitUntil(async () => (await getTimelineSlot()) > missedSlot + 1);
    await page.getByRole("button", { name: "Pause" }).click();
    const titlesBySlot = new Map();
    while ((await getTimelineSlot()) >= missedSlot - 2) {
      const title = await page.locator("#timeline-title").innerText();
      titlesBySlot.set(await getTimelineSlot(), title);
      const summary = await page.locator("#slowest-step").innerText();
      const stepMs = summary.match(/step: [a-z ]+, ([\d,]+) ms/)?.[1].replace(",", "");
      assert.ok(Number(stepMs ?? 0) <= 8000, summary);
      await page.getByRole("button", { name: "Previous" }).click();
    }
    assert.match(titlesBySlot.get(missedSlot), /missed the slot|has received no block/);
    const bar = page.locator("#history g", { hasText: `Slot ${missedSlot}:` });
    await bar.locator(".missed, .failed").waitFor();
  });

  test("says that its node is cut off, not that finality is stalled", async () => {
    devnet.setPartition([3]);
    await waitForText("#banner", /This node is cut off[\s\S]*25\.0% of stake is reachable/);
  });

  test("names a node that is cut off while the rest finalize", async () => {
    await openDashboard(0);
    await waitForText(
      "#banner",
      /Finalizing with reduced stake[\s\S]*75\.0%.*Unreachable: node-3\./,
    );
  });

  test("names a partition as the cause of a stall", async () => {
    devnet.setPartition([2, 3]);
    await waitForText("#banner", /stalled: no quorum[\s\S]*50\.0%.*Unreachable: node-2, node-3\./);
    await waitForText("#finalized", /clock lag [4-9]/);
    await page.locator("#history .failed").first().waitFor();
  });

  test("calls a payment undecided during a stall", async () => {
    const expirySlot = (await fetchCurrentSlot()) + 10;
    await submitQuery(expirySlot.toString(16).padStart(8, "0") + "ab".repeat(28));
    await waitForText("#lookup-result", /^Undecided.*do not pay again/);
  });

  test("shows no earlier latency or refusals when it is opened during a stall", async () => {
    await openDashboard(0);
    await waitForText("#refusals", /last \d+ s/);
    assert.equal(await page.locator("#latency strong").innerText(), "–");
    assert.doesNotMatch(await page.locator("#refusals").innerText(), /malformed/);
  });

  test("shows the newest slots of a stall on a phone without scrolling", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    const { right, isFailed } = await page.evaluate(() => {
      const bar = document.querySelector("#history g:last-child rect");
      return { right: bar?.getBoundingClientRect().right, isFailed: bar?.matches(".failed") };
    });
    assert.ok(isFailed);
    assert.ok(Number(right) <= 390, `the newest bar ends at x = ${right}`);
  });

  test("shows the recovery after a heal", async () => {
    await page.setViewportSize(VIEWPORT);
    devnet.setPartition([]);
    await waitForText("#banner", "Finalizing");
    await waitForText("#participation", "100.0% of stake is live");
  });

  test("marks its figures as stale when the node stops", async () => {
    await devnet.stopNodes();
    await waitForText("#banner", "This node does not answer");
  });

  test("had no script error and loaded no outside asset", () => {
    assert.deepEqual(scriptErrors, []);
    assert.deepEqual([...requestedOrigins], [devnet.url, devnet.nodes[3].api_url]);
  });
});
