#!/bin/bash
# P26, P25: a node whose disk is damaged or failing rebuilds its ledger, or stops with status 1 and no panic.
# Under load, node 3's reads of its ledger's tables get EIO. It is a race, so that is done up to 15 times. CONTROL=1: strace injects nothing.
here=$(dirname "$(realpath "$0")"); . "$here/kit/cluster.sh"; . "$here/kit/three.bash"
ulimit -c 0; three; worker a; worker b; worker c
for ((b = 0; ; b++)); do
	for i in 1 2 3; do echo "{\"name\":\"j$i\",\"program\":\"ocean\",\"steps\":20,\"input\":\"nx=64 ny=64 seed=$RANDOM wind=100\"}"; done | ts submit - --batch b$b >/dev/null 2>&1; sleep 0.2
done &
inject="-e inject=pread64:error=EIO"; [ -z "${CONTROL:-}" ] || inject=
sleep 10; reads=0
for try in $(seq 15); do
	kill ${nodes[3]} 2>/dev/null; wait ${nodes[3]}; start 3
	until [ "$(grep -c 'coordinator started' n3.log)" -gt $try ]; do kill -0 ${nodes[3]} || unsure "$(tail -3 n3.log)"; sleep 0.01; done
	timeout 3 strace -f -qq -o trace -p ${nodes[3]} $(printf -- '-P %s ' "$scratch"/n3/ledger/state/*.sst) -e trace=pread64 $inject
	grep -q pread64 trace && reads=$((reads + 1))
	grep -A12 -m1 '^panic' n3.log && bad "a read error made the node panic, at try $try"
done
[ $reads -gt 0 ] || unsure "nothing was read from the disk"
good "no panic in $reads tries with a read"
