#!/usr/bin/env bash
# Tests deploy/Caddyfile in front of a devnet.
#   SLOTFIN_BIN  the slotfin binary (required)
set -euo pipefail
SLOTFIN_BIN=$(realpath "${SLOTFIN_BIN:?must be the path of the slotfin binary}")
cd "$(dirname "$0")/../.."
# shellcheck source=devnet.sh
source tests/proxy/devnet.sh
command -v caddy >/dev/null || scripts/install-tools caddy
start_devnet --nodes 1 --validators 4 --wallets 100 --tps 0 \
  --set api.max_connections=32 --set api.max_requests_per_second_per_client=20 \
  --set api.send_timeout_ms=5000
wait_until_healthy "$node_address"
SLOTFIN_BIN=$SLOTFIN_BIN NODE_ADDRESS=$node_address python3 tests/proxy/test_proxy.py --verbose
