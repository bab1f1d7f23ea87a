#!/usr/bin/env bash
# Runs all variants side by side. usage: scripts/emulate-links 2 --mbit-s 10000 -- run.sh PROGRAM
set -euo pipefail
for variant in tcp tcp-coded quic-streams quic-coded-bbr quic-coded udp-coded; do
  ip netns exec "${NAMESPACE_PREFIX}1" "$1" receive "$variant" &
  ip netns exec "${NAMESPACE_PREFIX}0" "$1" send "$variant" &
  sleep 0.33
done
wait
