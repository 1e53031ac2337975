#!/usr/bin/env bash
# Machine 3 is lost. The operator first puts the new address in the wrong place of the list, and takes that back. No file has left the folder.
set -u
. check/bugs/preamble/nodes.sh
init 3; for n in 1 2 3; do mkdir m$n; cp keys/node-$n.conf m$n; done
start() { twinstep coordinator --config "m$1/node-$1.conf" --data "n$1" >>"n$1.log" 2>&1 & pid[$1]=$!; }
start_all; crash 3; rm -r n3 m3/*
[ -n "${CONTROL:-}" ] || { ts cluster nodes keys "$(addresses 1 4 3)" && ts cluster nodes keys "$(addresses 1 2 3)"; } >/dev/null || unsure "no slip"
ts cluster nodes keys "$(addresses 1 2 4)" || unsure "no move"; export TWINSTEP_TOKEN=$(cat keys/admin.token)
cp keys/node-3.conf m3; start 3; sleep 10; ts cluster status; tail -1 n2.log
ts token --timeout 20s >/dev/null 2>&1 && alive 2 && fine "the cluster goes on serving"
alive 2 && unsure "node 2 runs, but nothing is served"
bug "the start of the new node 3 has stopped the sound node 2, and the cluster serves nothing"
