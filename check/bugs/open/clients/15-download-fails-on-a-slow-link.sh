#!/usr/bin/env bash
export PROJECT=${PROJECT:-$PWD}
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Eight outputs of 1.5 MB are downloaded over a steady link of 1 Mbit/s, which needs 100 s. With CONTROL=1 it has 4 Mbit/s. Needs tc.
. "$here/common.bash"
cluster; hire ada; hire bob
for n in 1 2 3 4 5 6 7 8; do ocean m$n $n 2 350; done | ts submit - --batch mon --wait >said 2>&1 || unsure "$(cat said)"
{ kill -9 "${pid[@]}"; wait "${pid[@]}"; } 2>/dev/null
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate $((${control:+3}+1))mbit burst 16kb latency 200ms || unsure "cannot slow the link"
limit=250 ts results mon --out outputs >said 2>&1; status=$?
moved=$(tc -s qdisc show dev lo | awk '/Sent/ { printf "%.0f", $2 / 1e6 }')
[ $status = 0 ] && good "it has saved them all, and moved $moved MB"
tc qdisc del dev lo root
bad "after $SECONDS s results exits $status with $(ls outputs | wc -l) of 8 outputs, having moved $moved MB for $(ts results mon --json | jq -s 'map(.bytes) | add / 1e6 | round'): $(grep ^twinstep: said)"
