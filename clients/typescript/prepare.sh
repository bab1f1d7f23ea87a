#!/usr/bin/env bash
# Installs the npm packages and each supported version of Node.js, and lints and compiles the client.
set -euo pipefail
cd "$(dirname "$0")"
npm ci --no-audit --no-fund --ignore-scripts
npx biome ci --error-on-warnings
rm -rf dist
npx tsc
xargs -P 0 -I VERSION npx --yes --package node@VERSION node --version <test/node-versions.txt
