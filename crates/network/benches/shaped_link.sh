#!/usr/bin/env bash
# Usage: shaped_link.sh PROGRAM [EMULATOR_FLAG...]
#
# Runs PROGRAM, which `cargo bench -p slotfin-network --bench shaped_link --no-run` names, on both sides
# of a link of scripts/emulate-links. It needs root.
set -euo pipefail
program=${1:?must be the built benchmark}
shift
if [[ -z ${NAMESPACE_PREFIX:-} ]]; then
  exec "$(dirname "$0")/../../../scripts/emulate-links" 2 "$@" -- "$0" "$program"
fi
ip netns exec "${NAMESPACE_PREFIX}1" "$program" receive 10.99.0.2 &
ip netns exec "${NAMESPACE_PREFIX}0" "$program" send 10.99.0.2
wait
