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
# Node 3 moves, and later moves back. Before it has started there, a caller with the new token makes a call. CONTROL=1: it moves on to a third address.
init 3; for n in 1 2 3; do mkdir m$n; cp keys/node-$n.conf m$n; done
start() { "$bin" coordinator --config "m$1/node-$1.conf" --data "n$1" >>"n$1.log" 2>&1 & pid[$1]=$!; }
move() { crash 3; rm -r n3; ts cluster nodes keys "$(addresses 1 2 "$1")" >/dev/null || unsure "no move"; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start_all; move 5; cp keys/node-3.conf m3; start 3
for n in 1 2; do stop $n; cp keys/node-$n.conf m$n; start $n; within 60 serving $n || unsure "no restart"; done; within 60 serving 1 2 3 || unsure "no cluster"
move "$([ -n "${CONTROL:-}" ] && echo 6 || echo 3)"; export XDG_STATE_HOME=$scratch/anna; write mon || unsure "no write"
ts cluster status >status; cat status; grep -q "$(address 5)" status && bug "a caller with the new token has gone back to the retired address"
fine "the caller keeps the token's addresses"
