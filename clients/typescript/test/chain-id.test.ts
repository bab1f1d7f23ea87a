// The chain id of a genesis with state limits. The Rust tests expect the same value.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { computeChainId } from "../src/verifier/hashes.js";

const GENESIS_PATH = "../../../../bin/slotfin/tests/fixtures/version-1/genesis.json";

test("the chain id covers the state limits", () => {
  const genesis = JSON.parse(readFileSync(new URL(GENESIS_PATH, import.meta.url), "utf8"));
  assert.equal(
    computeChainId({ ...genesis, max_accounts: 5_000, max_unexpired_ids: 7_000 }),
    "9a603365a338001dfd8cf86f6328b8a777468cc62c5297f1da4fd4fb6ae6885a",
  );
});

test("the chain id covers a protocol version above 5", () => {
  const genesis = JSON.parse(readFileSync(new URL(GENESIS_PATH, import.meta.url), "utf8"));
  assert.equal(computeChainId({ ...genesis, protocol_version: 5 }), computeChainId(genesis));
  assert.equal(
    computeChainId({ ...genesis, protocol_version: 6 }),
    "fe4d226a3c51e0907ced9f1cc813b4383f97328555731ef60983809f82224622",
  );
});
