// A small devnet that the tests can partition, pause and stop.

import { spawn } from "node:child_process";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

export const NODE_COUNT = 4;
export const TIMEOUT_MS = 120_000;

/** @template T @param {() => Promise<T>} getValue Polled until it resolves to a truthy value. */
export async function waitUntil(getValue) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (performance.now() < deadline) {
    const value = await getValue();
    if (value) return value;
    await setTimeout(200);
  }
  throw new Error(`no truthy value within ${TIMEOUT_MS} ms from ${getValue}`);
}

export class Devnet {
  #directory = mkdtempSync(join(tmpdir(), "slotfin-dashboard-"));
  #process = spawn(
    `${process.env.SLOTFIN_BIN}`,
    [
      ...`devnet --nodes ${NODE_COUNT} --validators 64 --wallets 1000 --tps 50`.split(" "),
      ...["--dir", this.#directory, "--api-port", "0"],
    ],
    { stdio: ["ignore", "ignore", "inherit"] },
  );
  #exit = once(this.#process, "exit");
  /** The API of node 0, which `waitUntilReady` sets. */
  url = "";
  /** @type {{api_url: string, pid: number}[]} */
  nodes = [];

  async waitUntilReady() {
    const manifestPath = join(this.#directory, "devnet.json");
    await waitUntil(async () => {
      const { exitCode } = this.#process;
      if (exitCode !== null) throw new Error(`slotfin devnet exited with code ${exitCode}`);
      if (!existsSync(manifestPath)) return false;
      this.nodes = JSON.parse(readFileSync(manifestPath, "utf8")).nodes;
      this.url = this.nodes[0].api_url;
      return (await fetch(`${this.url}/health`).catch(() => null))?.ok;
    });
  }

  /** @param {string} path */
  async fetchJson(path) {
    return (await fetch(this.url + path)).json();
  }

  /** @param {number[]} side The nodes to cut off from the rest. An empty list heals. */
  setPartition(side) {
    const nodes = [...Array(NODE_COUNT).keys()];
    mkdirSync(join(this.#directory, "faults"), { recursive: true });
    for (const node of nodes) {
      const peers = nodes.filter((peer) => side.includes(peer) !== side.includes(node));
      const links = peers.map((peer) => ({ peer, blocked: true }));
      const path = join(this.#directory, "faults", `node-${node}.json`);
      writeFileSync(`${path}.new`, JSON.stringify({ links }));
      renameSync(`${path}.new`, path);
    }
  }

  /** @param {number} index @param {() => Promise<unknown>} waitForEnd */
  async pauseNode(index, waitForEnd) {
    process.kill(this.nodes[index].pid, "SIGSTOP");
    await waitForEnd().finally(() => process.kill(this.nodes[index].pid, "SIGCONT"));
  }

  async stopNodes() {
    this.#process.kill("SIGTERM");
    await this.#exit;
    rmSync(this.#directory, { recursive: true, force: true });
  }
}
