#!/usr/bin/env bash
# Installs the tools, compiles and lints the client, and tests it against mocks and a devnet.
#   SLOTFIN_BIN  the slotfin binary (required)
set -euo pipefail
SLOTFIN_BIN=$(realpath "${SLOTFIN_BIN:?must be the path of the slotfin binary}")
export SLOTFIN_BIN
cd "$(dirname "$0")"
npm ci --no-audit --no-fund --ignore-scripts
npx biome ci --error-on-warnings
rm -rf dist
npx tsc
node --test --test-reporter=spec dist/test/*.test.js
