#!/usr/bin/env bash
# Runs networks under load and random faults, and checks docs/promises.md. See --help.
#   SLOTFIN_BIN  the slotfin binary (default: target/release/slotfin)
set -euo pipefail
source "$(dirname "$0")/environment.sh"
exec python -m blackbox "$@"
