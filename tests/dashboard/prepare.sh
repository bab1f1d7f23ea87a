#!/usr/bin/env bash
# Installs the npm packages, and lints and type-checks the dashboard and its tests.
set -euo pipefail
cd "$(dirname "$0")"
npm ci --no-audit --no-fund
npx biome ci --error-on-warnings --config-path . . ../../crates/api/dashboard
npx tsc
