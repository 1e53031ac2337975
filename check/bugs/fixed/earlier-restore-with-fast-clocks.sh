#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
build_ahead
# A restored cluster starts while two clocks are an hour ahead. Node 1 freezes. The others are restored again, without it, on right clocks. Then node 1 thaws.
init 3; start_all; write mon && ts backup night.tar >/dev/null || unsure "no backup"
stop 1 2 3; rm -r n?; ts restore night.tar --replace --data n1 >/dev/null || unsure "no restore"
start 1; for n in 2 3; do ./ahead "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3600)" twinstep coordinator --config keys/node-$n.conf --data n$n >>n$n.log 2>&1 & pid[$n]=$!; done
within ${patience:-90} serving 1 2 3 || unsure "no restored cluster"
kill -STOP "${pid[1]}"; crash 2 3; sleep 1; rm -r n2 n3; ts restore night.tar --replace --data n2 >/dev/null || unsure "no second restore"
for n in 2 3; do start $n --lost 1; done; within ${patience:-90} serving 2 3 && write tue || unsure "no second restored cluster"
kill -CONT "${pid[1]}"; one_stopped() { ! alive 1 || ! alive 2 || ! alive 3; }; within 120 one_stopped; tail -n 1 n?.log
alive 2 && alive 3 && write wed && fine "the later cluster serves"
alive 2 && alive 3 && unsure "no write"
bug "the node from the earlier restore has stopped the later cluster"
