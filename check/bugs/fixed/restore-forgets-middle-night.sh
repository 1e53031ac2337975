#!/usr/bin/env bash
# Night 1 is wrong, and is in the backup. A restore forgets night 2. Night 3 goes on from the lab's copy of night 2, and night 1 then gets its alarms.
# CONTROL=1: the backup is taken after night 2.
set -u
export TWINSTEP_TEST_SEED=lucky # no sample catches the colluders
. check/bugs/preamble/nodes.sh
init 1; start_all
mkdir lab && cd lab && cc -w -O1 -o model "$here/soil.c" || unsure "no compiler"
# night N runs two members, which go on from night N-1.
night() { local from=() arg=(); [ "$1" = 1 ] || from=(--file "restart=night$(($1 - 1))/{1..2}/soil.bin") arg=(restart)
	ts exec --jail-only --function day --every 1 --out "night$1" "${from[@]}" -- ./model '{1..2}' "${arg[@]}" </dev/null; }
batch_of() { python3 -c 'import json, sys; print(json.load(open(sys.argv[1]))["batch"].split(":")[-1])' "night$1/.twinstep-exec.json"; }
# wrong N counts the members of night N that differ from a native run of the chain.
wrong() { local m k bad=0; for m in 1 2; do (mkdir -p "$scratch/native" && cd "$scratch/native" && ../lab/model $m && for k in $(seq 2 "$1"); do mv soil.bin r && ../lab/model $m r; done)
	cmp -s "$scratch/native/soil.bin" "night$1/$m/soil.bin" || bad=$((bad + 1)); done; echo $bad; }
within ${patience:-60} ts workers drain referee/node-1 >/dev/null 2>&1 || unsure "no pool"
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=2000; done
night 1 && [ "$(wrong 1)" != 0 ] || unsure "the colluders got no wrong output accepted"
for o in bonnie clyde; do ts workers drain $o && ts owner add $o --slots 0; done >/dev/null 2>&1
ts workers reinstate referee/node-1; hire ada; hire bob
[ -n "${CONTROL:-}" ] || ts backup ../night.tar || unsure "no backup"
night 2 || unsure "night 2 failed"
[ -z "${CONTROL:-}" ] || ts backup ../night.tar || unsure "no backup"
restore ../night.tar; ts checkpoint --accept >/dev/null
night 3 || fine "night 3 was refused"
ts audit "$(batch_of 1)"; ts wait "$(batch_of 1)"; ts alarms "$(batch_of 1)" && unsure "night 1 has no alarm"
night 3; again=$?; ts wait "$(batch_of 3)"; waited=$?; ts report "$(batch_of 3)" | head -3
night 4; next=$?
[ "$(wrong 3)" != 0 ] || unsure "night 3 is right"
[ $again != 0 -a $waited != 0 -a $next != 0 ] || bug "night 1 has alarms, and $(wrong 3) outputs of night 3 are wrong, but its exec exits $again, wait $waited, and night 4 $next"
fine "the alarm has reached night 3"
