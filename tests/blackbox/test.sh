#!/usr/bin/env bash
# For CI: the unit tests, and one 60 s run that needs two cores.
#   SLOTFIN_BIN  the slotfin binary (default: target/release/slotfin)
set -euo pipefail
source "$(dirname "$0")/environment.sh"
[[ ${IS_PREPARED:-} ]] || "$test_directory/prepare.sh"
(cd "$test_directory" && pytest --quiet)
# The schedule of this seed has every kind of fault. A later --seed overrides it.
exec python -m blackbox --seed 1 --duration-s 60 \
  --nodes 4 --validators 64 --wallets 20000 --tps 200 "$@"
