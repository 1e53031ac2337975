#!/usr/bin/env bash
# A restore replaces the wrong outputs of night 1, and the lab fetches the right ones. A later exec is given those, and a copy of the whole folder from before.
# CONTROL=1: it is given only the copy.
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
mkdir lab && cd lab && cat >model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
unsigned soil[1 << 18];
__attribute__((noinline)) void day(int d) { soil[d % 4096] += d; }
int main(int count, char **arg) {
  for (int i = 0; i < 1 << 18; i++) soil[i] = i * 2654435761u + atoi(arg[1]);
  if (count > 2 && !fread(soil, sizeof soil, 1, fopen(arg[2], "r"))) return 1;
  for (int d = 0; d < 4000; d++) day(d);
  fwrite(soil, sizeof soil, 1, fopen("soil.bin", "w"));
}
C
cc -w -O1 -o model model.c || unsure "no compiler"
# night N runs two members, which go on from night N-1.
night() { local from=() arg=(); [ "$1" = 1 ] || from=(--file "restart=night$(($1 - 1))/{1..2}/soil.bin") arg=(restart)
	ts exec --jail-only --function day --every 1 --out "night$1" "${from[@]}" -- ./model '{1..2}' "${arg[@]}" </dev/null; }
batch_of() { python3 -c 'import json, sys; print(json.load(open(sys.argv[1]))["batch"].split(":")[-1])' "night$1/.twinstep-exec.json"; }
# wrong N counts the members of night N that differ from a native run of the chain.
wrong() { local m k bad=0; for m in 1 2; do (mkdir -p "$scratch/native" && cd "$scratch/native" && ../lab/model $m && for k in $(seq 2 "$1"); do mv soil.bin r && ../lab/model $m r; done)
	cmp -s "$scratch/native/soil.bin" "night$1/$m/soil.bin" || bad=$((bad + 1)); done; echo $bad; }
within 60 ts workers drain referee/node-1 >/dev/null 2>&1 || unsure "no pool"
night 1 & first=$!
submitted() { ts status --json | grep -q exec-; }; within 120 submitted && ts backup ../night.tar || unsure "no backup"
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=2000; done
wait $first && [ "$(wrong 1)" != 0 ] || unsure "the colluders got no wrong output accepted"
crash bonnie clyde
restore ../night.tar
ts workers reinstate referee/node-1; hire ada; hire bob; ts checkpoint --accept >/dev/null
cp -a night1 ../before; night 1 && [ "$(wrong 1)" = 0 ] || unsure "night 1 was not put right"
[ "$(batch_of 1)" = "$(cd .. && ln -s before night0 && batch_of 0)" ] || unsure "night 1 has another batch"
both=(--file 'other=night1/1/soil.bin'); [ -z "${CONTROL:-}" ] || both=()
cmp -s ../before/1/soil.bin night1/1/soil.bin && unsure "member 1 was right"
for try in $(seq 60); do # which of the two is checked is a matter of chance
	ts exec --jail-only --out "../try$try" --file restart=../before/1/soil.bin "${both[@]}" -- ./model 1 restart </dev/null >../log 2>&1
	case $? in
	0) bug "try $try went on from a wrong copy, and exited 0" ;;
	3) grep -q 'is not the output that the cluster has accepted' ../log || unsure "$(cat ../log)" ;;
	*) unsure "$(cat ../log)" ;;
	esac
done
fine "the copy was refused each time"
