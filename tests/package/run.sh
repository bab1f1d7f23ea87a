#!/usr/bin/env bash
# Checks that the archive of scripts/package has no test tools, and that its binary starts a network
# and finalizes a payment as docs/operations.md describes.
set -euo pipefail
cd "$(dirname "$0")/../.."
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
[[ ${IS_PREPARED:-} ]] || scripts/package

dependencies=$(cargo tree --locked --package slotfin --no-default-features --edges normal)
if grep "$PWD/testing/" <<<"$dependencies"; then
  echo "the production build depends on the crates above, expected none from testing/" >&2
  exit 1
fi

package_id=$(cargo pkgid --package slotfin)
version=${package_id##*[#@]}
name=slotfin-$version-$(rustc --print host-tuple)
expected_version="slotfin $version"
[[ ! -e .git ]] || expected_version+=" ($(git rev-parse --short=7 HEAD))"
(cd dist && sha256sum --check "$name.tar.gz.sha256")
directory=$(mktemp -d)
trap 'jobs -p | xargs --no-run-if-empty kill; wait; rm -rf "$directory"' EXIT
tar --extract --file "dist/$name.tar.gz" --directory "$directory"
cd "$directory"
export PATH=$directory/$name:$PATH SLOTFIN_STATE_DIR=state SLOTFIN_LOG=error

diff <(echo "$expected_version") <(slotfin --version)
for command in devnet simulate scenario load check; do
  exit_code=0
  message=$(slotfin "$command" --help 2>&1) || exit_code=$?
  [[ $exit_code == 1 && $message == *'this is a production build'* ]]
done
slotfin plan --validators 64 --provers 4 | grep '^Fits: yes'

# No other process listens on a loopback address that is derived from this process's id.
host=127.$(($$ / 65536 + 1)).$(($$ / 256 % 256)).$(($$ % 256))
export SLOTFIN_NODES=$host:9911
slotfin keygen node north --address "$host:9910" --validators 4 >/dev/null
create_wallet() {
  slotfin keygen wallet "$1" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["address"])'
}
payer=$(create_wallet payer)
payee=$(create_wallet payee)
printf 'account,balance\n%s,1000\n' "$payer" >balances.csv
slotfin genesis north.public.json=1000 --balances balances.csv --out network >/dev/null
mv north.key.json network/
slotfin accept-checkpoint genesis --config network/north.toml >/dev/null
slotfin node --config network/north.toml --api-listen "$SLOTFIN_NODES" &
curl --noproxy '*' --silent --fail --retry 120 --retry-delay 1 --retry-all-errors \
  --output /dev/null "http://$SLOTFIN_NODES/health"
slotfin pay --key-file payer.wallet.json --to "$payee" --amount 250 --wait | grep ' finalized '
