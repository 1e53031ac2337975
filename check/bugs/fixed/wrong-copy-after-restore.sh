#!/usr/bin/env bash
# A backup is taken while night 1 is open. Colluders get it wrong, and the lab saves that. After a restore honest workers run it again, and get it right.
# Night 1 is audited and dropped. Night 2 then goes on from the lab's wrong copy, as if that were the accepted output. CONTROL=1: no restore.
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
night 1 & first=$!
submitted() { ts status --json | grep -q exec-; }; within ${patience:-120} submitted && ts backup ../night.tar || unsure "no backup"
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=2000; done
wait $first && [ "$(wrong 1)" != 0 ] || unsure "the colluders got no wrong output accepted"
crash bonnie clyde
if [ -z "${CONTROL:-}" ]; then restore ../night.tar; else for o in bonnie clyde; do ts owner add $o --slots 0; done >/dev/null 2>&1; fi
ts workers reinstate referee/node-1; hire ada; hire bob; ts checkpoint --accept >/dev/null
ts wait "$(batch_of 1)"; ts audit "$(batch_of 1)"; ts wait "$(batch_of 1)"; within ${patience:-60} ts drop "$(batch_of 1)" || unsure "no drop"
night 2 || fine "night 2 was refused"
ts report "$(batch_of 2)"; ts audit "$(batch_of 2)"
[ "$(wrong 2)" = 0 ] || bug "$(wrong 2) outputs of night 2 are wrong, its exec exits 0, and report says $(ts report "$(batch_of 2)" --json | grep -o '"answer":"[a-z-]*"')"
fine "night 2 is right"
