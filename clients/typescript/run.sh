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
[[ ${IS_PREPARED:-} ]] || ./prepare.sh

# The tests without a devnet run on every supported version of Node.js.
stages=('devnet: node --test --test-reporter=spec dist/test/devnet.test.js')
files=$(find dist/test -name '*.test.js' ! -name devnet.test.js -printf ' %p')
while read -r version; do
  stages+=("node-$version: npx --yes --package node@$version node --test --test-concurrency=2 --test-reporter=dot$files")
done <test/node-versions.txt
../../scripts/run-stages --cores-per-stage 4 "${stages[@]}"
