#!/usr/bin/env bash
# Node 3 moves, and later moves back. Before it has started there, a caller with the new token makes a call. CONTROL=1: it moves on to a third address.
set -u
. check/bugs/preamble/nodes.sh
init 3; for n in 1 2 3; do mkdir m$n; cp keys/node-$n.conf m$n; done
start() { twinstep coordinator --config "m$1/node-$1.conf" --data "n$1" >>"n$1.log" 2>&1 & pid[$1]=$!; }
move() { crash 3; rm -r n3; ts cluster nodes keys "$(addresses 1 2 "$1")" >/dev/null || unsure "no move"; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start_all; move 5; cp keys/node-3.conf m3; start 3
for n in 1 2; do stop $n; cp keys/node-$n.conf m$n; start $n; within 60 serving $n || unsure "no restart"; done; within 60 serving 1 2 3 || unsure "no cluster"
move "$([ -n "${CONTROL:-}" ] && echo 6 || echo 3)"; export XDG_STATE_HOME=$scratch/anna; write mon || unsure "no write"
ts cluster status >status; cat status; grep -q "$(address 5)" status && bug "a caller with the new token has gone back to the retired address"
fine "the caller keeps the token's addresses"
