#!/usr/bin/env bash
# Anna's `submit --out` waits, and her laptop sleeps. A restore forgets her batch, and a colleague uses its name. CONTROL=1: the backup has her batch.
set -u
if [ -z "${PRIVATE:-}" ]; then PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"; fi
ip link set lo up || exit 2
root=$PWD scratch=$(mktemp -d); cd "$scratch" || exit 2
export GOMAXPROCS=2 XDG_STATE_HOME=$scratch/state; unset TWINSTEP_TOKEN
declare -A pid
finish() { exec 2>/dev/null; kill -9 $(jobs -p); wait; [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp "$scratch"/*.log "$KEEP"; }; cd /; rm -rf "$scratch"; }
trap finish EXIT
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
unsure() { echo "COULD NOT TELL: $*"; exit 2; }
ts() { timeout "${limit:-150}" twinstep "$@"; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
addresses() { local n; for n in $(seq "$1"); do echo "127.0.0.1:74${n}0"; done | paste -sd,; }
init() { nodes=$1; shift; ts init "$scratch/keys" --nodes "$(addresses "$nodes")" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token"); }
start() { local n=$1; shift; twinstep coordinator --config "$scratch/keys/node-$n.conf" --data "$scratch/n$n" "$@" >>"$scratch/n$n.log" 2>&1 & pid[$n]=$!; }
crash() { local n; for n; do kill -9 "${pid[$n]}"; wait "${pid[$n]}"; done; } 2>/dev/null
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
start_all() { local n; for n in $(seq "$nodes"); do start "$n"; done; within 120 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# hire OWNER [WORKER FLAGS]
hire() { local o=$1; shift; ts owner add "$o" --slots 2 >"$scratch/$o.token" 2>/dev/null || unsure "no owner"
	twinstep worker --token-file "$scratch/$o.token" --name "$o" --slots 2 --nice 0 --data "$scratch/w-$o" "$@" >>"$scratch/$o.log" 2>&1 & pid[$o]=$!; }
# restore FILE, as recovery.md says
restore() { local n; stop $(seq "$nodes"); for n in $(seq "$nodes"); do rm -rf "$scratch/n$n"; done; ts restore "$1" --data "$scratch/n1" >/dev/null || unsure "no restore"; start_all; }
init 1; start_all
ocean() { echo "{\"name\":\"m1\",\"program\":\"ocean\",\"steps\":500,\"input\":\"nx=16 ny=16 seed=$1 wind=100\"}"; }
ocean 1 >anna.jsonl; ocean 2 >ben.jsonl
for n in anna ben; do ts token create --role submitter --lab ocean --name $n >$n.token; done
[ -n "${CONTROL:-}" ] || ts backup night.tar || unsure "no backup"
XDG_STATE_HOME=$PWD/anna-state TWINSTEP_TOKEN=$(cat anna.token) twinstep submit anna.jsonl --batch mon --out anna >anna.log 2>&1 & anna=$!
within 60 grep -q Submitted anna.log || unsure "not submitted"
[ -z "${CONTROL:-}" ] || ts backup night.tar || unsure "no backup"
sleep 1; kill -STOP $anna
restore night.tar; hire ada; hire bob
XDG_STATE_HOME=$PWD/ben-state TWINSTEP_TOKEN=$(cat ben.token) ts submit ben.jsonl --batch mon
kill -CONT $anna; wait $anna; status=$?; cat anna.log
[ $status = 0 ] || fine "her command exits $status"
ts submit anna.jsonl --batch check --out right >/dev/null 2>&1 || unsure "no reference"
cmp -s anna/m1 right/m1 || bug "her command exits 0, and has saved the output of another job"
fine "she has her own output"
