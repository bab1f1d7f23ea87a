// Saves a picture of a running node's dashboard, such as docs/dashboard.png:
//   CHROMIUM_BIN=$(command -v chromium) node screenshot.js API_URL OUTPUT_FILE

import { chromium } from "playwright-core";

const [url, path] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_BIN });
const page = await browser.newPage({ viewport: { width: 1320, height: 700 } });
await page.goto(url);
await page.locator("#timeline .planned").first().waitFor();
await page.screenshot({ path, fullPage: true });
await browser.close();
