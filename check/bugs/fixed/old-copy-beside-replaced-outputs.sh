#!/usr/bin/env bash
# A restore replaces the wrong outputs of night 1, and the lab fetches the right ones. A later exec is given those, and a copy of the whole folder from before.
# CONTROL=1: it is given only the copy.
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
