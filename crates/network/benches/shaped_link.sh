#!/bin/bash
# Usage: shaped_link.sh PROGRAM MBIT_S ONE_WAY_DELAY_MS LOSS_PERCENT [QUEUE_MS]
#
# Runs PROGRAM, which `cargo bench -p slotfin-network --bench shaped_link --no-run` names, on both sides
# of a router with a token bucket, a delay in each direction, and loss toward the receivers. It needs
# root, and Debian's iproute2, nftables, vde-switch and vde-wirefilter. At long delays, wirefilter itself
# carries only about 50 Mbit/s.
set -euo pipefail
program=$1 mbit_s=$2 delay_ms=$3 loss_percent=$4 queue_ms=${5:-50}
sender=sender-$$ router=router-$$ receivers=receivers-$$
directory=$(mktemp -d)

remove_link() {
    for namespace in "$sender" "$router" "$receivers"; do
        ip netns pids "$namespace" | xargs -r kill
        ip netns delete "$namespace"
    done
    rm -r "$directory"
}
for namespace in "$sender" "$router" "$receivers"; do
    ip netns add "$namespace"
    ip -n "$namespace" link set lo up
done
trap remove_link EXIT

# Without segmentation offload, the router shapes and drops single segments.
ip -n "$sender" link add uplink gso_max_segs 1 type veth peer name inner netns "$router"
ip -n "$router" tuntap add outer mode tap
ip -n "$router" tuntap add remote mode tap
ip netns exec "$router" vde_switch --daemon --hub --tap outer --sock "$directory/hub" </dev/null
ip netns exec "$router" setsid -f sh -c \
    "sleep infinity | wirefilter -v $directory/hub:tap://remote -d $delay_ms" </dev/null >/dev/null 2>&1
sleep 1
ip -n "$router" link set remote netns "$receivers"

add_address() {
    ip -n "$1" address add "$3/24" dev "$2"
    ip -n "$1" link set "$2" up
}
add_address "$sender" uplink 10.99.1.2
add_address "$router" inner 10.99.1.1
add_address "$router" outer 10.99.2.1
add_address "$receivers" remote 10.99.2.2
ip -n "$sender" route add default via 10.99.1.1
ip -n "$receivers" route add default via 10.99.2.1
ip netns exec "$router" sysctl -qw net.ipv4.ip_forward=1
tc -n "$router" qdisc add dev outer root tbf rate "${mbit_s}mbit" \
    burst $((mbit_s * 250 + 3000)) latency "${queue_ms}ms"
if ((loss_percent > 0)); then
    ip netns exec "$router" nft "add table ip loss;
        add chain ip loss forward { type filter hook forward priority 0; };
        add rule ip loss forward oifname outer numgen random mod 100 < $loss_percent drop"
fi

ip netns exec "$receivers" "$program" receive 10.99.2.2 &
ip netns exec "$sender" "$program" send 10.99.2.2
wait
