#!/usr/bin/env bash
# Lints and type-checks the dashboard, then tests it in Chromium against a devnet.
#   SLOTFIN_BIN     the slotfin binary (required)
#   CHROMIUM_BIN    the browser (default: chromium on PATH, installed with apt-get if missing)
#   SCREENSHOT_DIR  where to save a screenshot after each test (default: none)
set -euo pipefail
SLOTFIN_BIN=$(realpath "${SLOTFIN_BIN:?must be the path of the slotfin binary}")
command -v "${CHROMIUM_BIN:-chromium}" >/dev/null ||
  "$(dirname "$0")/../../scripts/install-tools" chromium
CHROMIUM_BIN=${CHROMIUM_BIN:-$(command -v chromium)}
export SLOTFIN_BIN CHROMIUM_BIN
cd "$(dirname "$0")"
[[ ${IS_PREPARED:-} ]] || ./prepare.sh
node --test-reporter=spec dashboard.test.js
