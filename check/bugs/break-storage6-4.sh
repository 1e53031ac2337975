#!/usr/bin/env bash
set -u
if [ -z "${PRIVATE:-}" ]; then PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"; fi
ip link set lo up || exit 2
scratch=$(mktemp -d)
cd "$scratch" || exit 2
export GOMAXPROCS=2 XDG_STATE_HOME=$scratch/state
declare -A pid
finish() { exec 2>/dev/null; kill -9 $(jobs -p); wait; [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp ./*.log "$KEEP"; }; cd /; rm -rf "$scratch"; }
trap finish EXIT
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
unsure() { echo "COULD NOT TELL: $*"; exit 2; }
bin=twinstep
ts() { timeout "${limit:-90}" "$bin" "$@"; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
address() { echo "127.0.0.1:74${1}0"; }
addresses() { local n; for n; do address "$n"; done | paste -sd,; }
init() { nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start() { local n=$1; shift; "$bin" coordinator --config "keys/node-$n.conf" --data "n$n" "$@" >>"n$n.log" 2>&1 & pid[$n]=$!; }
crash() { local n; for n; do kill -9 "${pid[$n]}"; wait "${pid[$n]}"; done; } 2>/dev/null
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
start_all() { for n in $(seq "$nodes"); do start "$n"; done; within 90 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
write() { ocean "$1.jsonl" 2 $RANDOM; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
# One backup is restored twice, the second time without node 3, which is frozen. It thaws, and cannot reach the others, though they reach it.
# CONTROL=1: the second restore is of a backup of the first.
unshare --net --mount sleep 1000 & site=$!
apart() { [ "$(cat /proc/$site/comm)" = sleep ]; }; within 10 apart
there=(nsenter --net=/proc/$site/ns/net --mount=/proc/$site/ns/mnt --wd="$scratch")
printf '10.9.0.1 node1 node2\n10.9.0.2 node3\n' | tee hosts >old-hosts
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up && mount --bind hosts /etc/hosts &&
	"${there[@]}" sh -c "ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up && mount --bind $scratch/old-hosts /etc/hosts" || unsure "no link"
address() { echo "node$1:74${1}0"; }
start_all() {
	start 1; start 2; "${there[@]}" "$bin" coordinator --config keys/node-3.conf --data n3 >>n3.log 2>&1 & pid[3]=$!
	within 90 serving 1 2 3 || unsure "the cluster did not form"
}
init 3; start_all; write mon && ts backup night.tar >/dev/null || unsure "no backup"
stop 1 2 3; rm -r n?; ts restore night.tar --data n1 >/dev/null || unsure "no restore"
start_all; [ -z "${CONTROL:-}" ] || ts backup night.tar >/dev/null || unsure "no second backup"
printf '10.9.0.77 node1 node2\n10.9.0.2 node3\n' >old-hosts; sleep 6 # a node keeps that file in mind for 5 s
kill -STOP "${pid[3]}"; crash 1 2; rm -r n1 n2; ts restore night.tar --data n1 >/dev/null || unsure "no second restore"
for n in 1 2; do start $n --lost 3; done; within 90 serving 1 2 && write tue || unsure "no second restored cluster"
kill -CONT "${pid[3]}"; one_stopped() { ! alive 1 || ! alive 2 || ! alive 3; }; within 120 one_stopped; tail -n 2 n?.log
grep -q 'another ledger' n1.log n2.log && bug "the node from the earlier restore has stopped the later cluster"
alive 3 && write wed && fine "the later cluster serves"; unsure "node 3 has stopped, or there is no write"
