// Drives the dashboard of a running devnet in Chromium. The tests share one page and run in order.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";
import { chromium } from "playwright-core";
import { Devnet, NODE_COUNT, TIMEOUT_MS, waitUntil } from "./devnet.js";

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

/** @param {string} id */
async function lookUpPayment(id) {
  await page.getByLabel("Look up a payment").fill(id);
  await page.getByRole("button", { name: "Look up" }).click();
}

describe("dashboard", () => {
  before(async () => {
    await devnet.waitUntilReady();
    await page.goto(devnet.url);
  });

  afterEach(async ({ name }) => {
    const directory = process.env.SCREENSHOT_DIR;
    if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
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
    await lookUpPayment("<b>order 7</b>");
    await waitForText("#lookup-result", 'id "<b>order 7</b>" is invalid');
    assert.equal(await page.locator("#lookup-result b").count(), 0);
  });

  test("looks up a finalized payment and links its receipt", async () => {
    const payment = await waitUntil(async () => {
      const { finalized } = await devnet.fetchJson("/v1/status");
      return (await devnet.fetchJson(`/v1/blocks/${finalized.height}`)).payments[0];
    });
    await lookUpPayment(` 0x${payment.id.toUpperCase()} `);
    await waitForText("#lookup-result", "finalized: the money moved");
    const receiptPath = await page.getByRole("link", { name: "receipt" }).getAttribute("href");
    assert.equal((await devnet.fetchJson(`/${receiptPath}`)).id, payment.id);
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

  test("fits a narrow screen", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  test("names a node that is cut off while the rest finalize", async () => {
    await page.setViewportSize(VIEWPORT);
    devnet.setPartition([3]);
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

  test("shows the recovery after a heal", async () => {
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
    assert.deepEqual([...requestedOrigins], [devnet.url]);
  });
});
