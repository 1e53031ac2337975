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
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
start_all() { for n in $(seq "$nodes"); do start "$n"; done; within 90 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# An input is lost, and a directory takes its name. CONTROL=1 puts the file back instead.
init 1; start_all
mkdir m; echo 'int main(void) { return 0; }' >m/m.c; (cd m; cc m.c -o m && ts program add m --jail-only -- ./m) >add.log 2>&1 || unsure "no program"
head -c 100K /dev/urandom >big; echo '{"name":"j","program":"m","input_file":"big"}' >mon.jsonl; ts submit mon.jsonl --batch mon >/dev/null 2>&1 || unsure "no batch"
ts backup night.tar >/dev/null || unsure "no backup"; d=$(sha256sum big | cut -c1-64); blob=n1/blobs/${d:0:2}/$d; rm "$blob"
ts backup night.tar 2>/dev/null; within 60 grep -q 'blob is lost' n1.log || unsure "not lost"
if [ -n "${CONTROL:-}" ]; then cp big back; else mkdir back; fi
mv back "$blob"; within 30 eval '! serving 1' || fine "the node is ready"
within 20 serving 1 && fine "the node is ready again"; ts cluster status
[ "$(state 1)" = recovering ] || unsure "the node does not answer"
bug "the node stays recovering for a directory under the name of a lost blob"
