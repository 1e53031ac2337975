#!/usr/bin/env bash
# One backup is restored twice, the second time without node 3, which is frozen. It thaws, and cannot reach the others, though they reach it.
# CONTROL=1: the second restore is of a backup of the first.
set -u
. check/bugs/preamble/nodes.sh
unshare --net --mount sleep 1000 & site=$!
apart() { [ "$(cat /proc/$site/comm)" = sleep ]; }; within ${patience:-10} apart
there=(nsenter --net=/proc/$site/ns/net --mount=/proc/$site/ns/mnt --wd="$scratch")
printf '10.9.0.1 node1 node2\n10.9.0.2 node3\n' | tee hosts >old-hosts
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up && mount --bind hosts /etc/hosts &&
	"${there[@]}" sh -c "ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up && mount --bind $scratch/old-hosts /etc/hosts" || unsure "no link"
address() { echo "node$1:74${1}0"; }
start_all() {
	start 1; start 2; "${there[@]}" twinstep coordinator --config keys/node-3.conf --data n3 >>n3.log 2>&1 & pid[3]=$!
	within ${patience:-90} serving 1 2 3 || unsure "the cluster did not form"
}
init 3; start_all; write mon && ts backup night.tar >/dev/null || unsure "no backup"
stop 1 2 3; rm -r n?; ts restore night.tar --replace --data n1 >/dev/null || unsure "no restore"
start_all; [ -z "${CONTROL:-}" ] || ts backup night.tar >/dev/null || unsure "no second backup"
printf '10.9.0.77 node1 node2\n10.9.0.2 node3\n' >old-hosts; sleep 6 # a node keeps that file in mind for 5 s
kill -STOP "${pid[3]}"; crash 1 2; rm -r n1 n2; ts restore night.tar --replace --data n1 >/dev/null || unsure "no second restore"
for n in 1 2; do start $n --lost 3; done; within ${patience:-90} serving 1 2 && write tue || unsure "no second restored cluster"
kill -CONT "${pid[3]}"; one_stopped() { ! alive 1 || ! alive 2 || ! alive 3; }; within 120 one_stopped; tail -n 2 n?.log
grep -q 'another ledger' n1.log n2.log && bug "the node from the earlier restore has stopped the later cluster"
alive 1 && alive 2 && write wed && fine "the later cluster serves"; unsure "a node of the later cluster has stopped, or there is no write"
