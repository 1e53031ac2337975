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
# The node runs as a user of its own. An input is lost, and root puts it back from a backup without the chown. CONTROL=1: with it.
chmod 755 .; cp "$(command -v twinstep)" tw; init 1; mkdir n1; chown -R 4321 keys n1
start() { XDG_STATE_HOME=$scratch/keys setpriv --reuid 4321 --regid 4321 --clear-groups ./tw coordinator --config keys/node-1.conf --data n1 >>n1.log 2>&1 & pid[1]=$!; }
start_all
mkdir m; echo 'int main(void) { return 0; }' >m/m.c; (cd m; cc m.c -o m && ts program add m --jail-only -- ./m) >add.log 2>&1 || unsure "no program"
head -c 100K /dev/urandom >big; echo '{"name":"j","program":"m","input_file":"big"}' >mon.jsonl; ts submit mon.jsonl --batch mon >/dev/null 2>&1 || unsure "no batch"
ts backup night.tar >/dev/null || unsure "no backup"; d=$(sha256sum big | cut -c1-64); rm "n1/blobs/${d:0:2}/$d"
ts backup night.tar 2>/dev/null; within 60 grep -q 'blob is lost' n1.log || unsure "not lost"
tar -xf night.tar "blobs/$d"; [ -z "${CONTROL:-}" ] || chown 4321 "blobs/$d"; mv "blobs/$d" "n1/blobs/${d:0:2}/"; sleep 3
within 20 serving 1 && fine "the node is ready"; ts cluster status
bug "the node stays recovering, and says that it is handing on a blob that it cannot open"
