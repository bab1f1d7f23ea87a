#!/usr/bin/env bash
# Installs the tools, compiles and lints the client, and tests it against mocks and a devnet.
#   SLOTFIN_BIN   the slotfin binary (required)
#   CHROMIUM_BIN  the browser (default: chromium on PATH, installed with apt-get if missing)
set -euo pipefail
SLOTFIN_BIN=$(realpath "${SLOTFIN_BIN:?must be the path of the slotfin binary}")
command -v "${CHROMIUM_BIN:-chromium}" >/dev/null ||
  "$(dirname "$0")/../../scripts/install-tools" chromium
CHROMIUM_BIN=${CHROMIUM_BIN:-$(command -v chromium)}
export SLOTFIN_BIN CHROMIUM_BIN
cd "$(dirname "$0")"
npm ci --no-audit --no-fund --ignore-scripts
npx biome ci --error-on-warnings
rm -rf dist
npx tsc
node --test --test-reporter=spec dist/test/devnet.test.js

# The other tests run on every supported version of Node.js.
for version in 20.19.0 22.24.0 24.24.1 26.15.1; do
  npx --yes --package "node@$version" node --version
  find dist/test -name '*.test.js' ! -name devnet.test.js -exec \
    npx --yes --package "node@$version" node --test --test-reporter=dot {} +
done
