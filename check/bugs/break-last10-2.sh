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
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
# Worker a's file system cannot sync a directory, and says EINVAL. The job runs long enough to be saved. CONTROL=1 lets the call through.
command -v strace >/dev/null || unsure "no strace"
init 1; start_all; mkdir a b; fault=(-e inject=fsync:error=EINVAL); [ -z "${CONTROL:-}" ] || fault=()
worker() { local owner=$1; shift; TWINSTEP_TOKEN=$(ts owner add "$owner" --slots 1 2>/dev/null) "$@" "$bin" worker --name "$owner" --data "$PWD/$owner" --slots 1 2>"$owner.log" & }
worker a strace -f --seccomp-bpf -qq -o calls -P "$PWD/a" -P "$PWD/a/traces" -e trace=fsync "${fault[@]}"; worker b
for owner in a b; do within 90 grep -qs 'connected to the cluster' $owner.log || unsure "worker $owner did not connect"; done
ocean jobs.jsonl 4 1 100000000 64; ts submit jobs.jsonl --batch long >/dev/null 2>&1 || unsure "submit failed"
given_back() { grep 'giving an attempt back.*sync' a.log; }
saved() { compgen -G 'a/traces/*.run' >/dev/null; }
either() { given_back >/dev/null || saved; }
within 120 either || unsure "the worker saved no run"
within 15 given_back && bug "the worker gives back a run as soon as it has tried to save it"
saved && fine "the run was saved, and goes on"
unsure "the run is gone"
