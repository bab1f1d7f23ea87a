# shellcheck shell=bash
# Starts a devnet of $SLOTFIN_BIN, and deploy/Caddyfile in front of its node 0, until the shell exits.

# Sets directory and node_address. Its arguments are flags of `slotfin devnet`.
start_devnet() {
  directory=$(mktemp -d)
  "$SLOTFIN_BIN" devnet --dir "$directory" --api-port 0 \
    --set 'api.trusted_proxies=["127.0.0.1"]' "$@" >/dev/null &
  pids=("$!")
  trap 'kill "${pids[@]}"; wait; rm -rf "$directory"' EXIT
  until [[ -f $directory/devnet.json ]]; do
    kill -0 "${pids[0]}"
    sleep 0.2
  done
  node_address=$(grep --only-matching '127.0.0.1:[0-9]*' "$directory/devnet.json" | sed --quiet 1p)
}

list_node_pids() {
  python3 -c 'import json, sys; [print(node["pid"]) for node in json.load(sys.stdin)["nodes"]]' <"$directory/devnet.json"
}

find_free_port() {
  python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'
}

# usage: run_proxy SITE CADDYFILE
run_proxy() {
  command -v caddy >/dev/null || scripts/install-tools caddy
  SLOTFIN_SITE=$1 SLOTFIN_API=$node_address SLOTFIN_PROXY_IP=127.0.0.1 \
    XDG_CONFIG_HOME=$directory XDG_DATA_HOME=$directory \
    caddy run --config "$2" 2>>"$directory/caddy.log" &
  pids+=("$!")
}

# Sets proxy_address, and waits until the node is ready.
start_proxy() {
  proxy_address=127.0.0.1:$(find_free_port)
  run_proxy "http://$proxy_address" deploy/Caddyfile
  wait_until_healthy "$proxy_address"
}

wait_until_healthy() {
  until curl --noproxy '*' --silent --fail "http://$1/health" >/dev/null; do
    kill -0 "${pids[0]}"
    kill -0 "${pids[-1]}" || { cat "$directory/caddy.log" >&2 && return 1; }
    sleep 0.5
  done
}
