#!/usr/bin/env bash
# Node 3 moves, and later moves back. Before it has started there, a rehearsal runs at the address that it has left,
# and a caller with the new token writes. CONTROL=1: it moves on to a third address.
set -u
. check/bugs/preamble/nodes.sh
init 3; for n in 1 2 3; do mkdir m$n; cp keys/node-$n.conf m$n; done
start() { twinstep coordinator --config "m$1/node-$1.conf" --data "n$1" >>"n$1.log" 2>&1 & pid[$1]=$!; }
move() { crash 3; rm -r n3; ts cluster nodes keys "$(addresses 1 2 "$1")" >/dev/null || unsure "no move"; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start_all; move 5; cp keys/node-3.conf m3; start 3
for n in 1 2; do stop $n; cp keys/node-$n.conf m$n; start $n; within ${patience:-60} serving $n || unsure "no restart"; done; within ${patience:-60} serving 1 2 3 || unsure "no cluster"
ts backup night.tar >/dev/null || unsure "no backup"
move "$([ -n "${CONTROL:-}" ] && echo 6 || echo 3)"; export XDG_STATE_HOME=$scratch/anna
ts restore night.tar --rehearse --data t --nodes "$(address 5)" >/dev/null || unsure "no restore"
twinstep coordinator --config t-config/node-1.conf --data t 2>t.log &
rehearsal() { ts status "$@" --token-file t-config/admin.token >/dev/null 2>&1; }; rehearsal || unsure "no rehearsal"
for i in $(seq 20); do write "night$i" || unsure "no write"; done
for i in $(seq 20); do ts status "night$i" >/dev/null 2>&1 && ! rehearsal "night$i" || bug "a caller with the new token has written to the address that was just left"; done
cp keys/node-3.conf m3; start 3
for n in 1 2; do stop $n; cp keys/node-$n.conf m$n; start $n; within ${patience:-60} serving $n || unsure "no restart"; done; within ${patience:-60} serving 1 2 3 || unsure "no cluster"
ts status >/dev/null; ts cluster status | grep "$(address 5)" && bug "the caller stays with the address that was left"
fine "the real cluster has all 20, and the caller has its addresses"
