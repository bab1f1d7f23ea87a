#!/usr/bin/env bash
# Tests a running devnet against its own /openapi.json with Schemathesis and a generated client.
#   SLOTFIN_BIN  the slotfin binary (required)
set -euo pipefail
slotfin_bin=$(realpath "${SLOTFIN_BIN:?must be the path of the slotfin binary}")
test_directory=$(realpath "$(dirname "$0")")
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-$test_directory/../../target}")

[[ ${IS_PREPARED:-} ]] || "$test_directory/prepare.sh"
export PATH=$test_directory/.venv/bin:$PATH PYTHONDONTWRITEBYTECODE=1

run_directory=$(mktemp -d)
cd "$run_directory"
"$slotfin_bin" devnet --nodes 2 --validators 16 --wallets 1000 --tps 20 \
  --dir devnet --api-port 0 >/dev/null &
devnet_pid=$!
trap 'kill "$devnet_pid" && wait "$devnet_pid"; rm -rf "$run_directory"' EXIT

until [[ -f devnet/devnet.json ]]; do
  kill -0 "$devnet_pid"
  sleep 0.2
done
api_url=$(python -c 'import json; print(json.load(open("devnet/devnet.json"))["nodes"][0]["api_url"])')

PAYMENT_ID=$(python "$test_directory/pay_from_docs.py" "$api_url")
export PAYMENT_ID
# The client needs the node's description, so it is built beside other tests, at the lowest priority.
chrt --idle 0 openapi-generator-cli generate --input-spec "$api_url/openapi.json" --generator-name rust \
  --additional-properties supportAsync=false --output generated >/dev/null
cp "$test_directory/generated_client.rs" generated/src/main.rs
# It pins the dependencies that the generated crate shares with the workspace.
cp "$test_directory/../../Cargo.lock" generated
RUSTFLAGS=--allow=warnings CARGO_PROFILE_DEV_DEBUG=false chrt --idle 0 cargo build --quiet \
  --manifest-path generated/Cargo.toml --target-dir "$target_directory/openapi" --no-default-features
"$target_directory/openapi/debug/openapi" "$api_url" "$PAYMENT_ID"
PYTHONPATH=$test_directory SCHEMATHESIS_HOOKS=hooks \
  schemathesis --config-file "$test_directory/schemathesis.toml" run "$api_url/openapi.json"
