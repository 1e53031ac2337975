#!/usr/bin/env bash
# Night 1 runs with a lab's token, and night 2 with one that reaches every lab. Night 1 then gets its alarms. CONTROL=1: the same token.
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
first=$(ts token create --role submitter --lab ocean --name anna); second=$first
[ -n "${CONTROL:-}" ] || second=$(ts token create --role submitter --name anna)
TWINSTEP_TOKEN=$first night 1 && [ "$(wrong 1)" != 0 ] || unsure "the colluders got no wrong output accepted"
for o in bonnie clyde; do ts workers drain $o && ts owner add $o --slots 0; done >/dev/null 2>&1
ts workers reinstate referee/node-1; hire ada; hire bob
ts audit "ocean:$(batch_of 1)"; ts wait "ocean:$(batch_of 1)"; ts alarms && unsure "night 1 has no alarm"
TWINSTEP_TOKEN=$second night 2 || fine "night 2 was refused"
[ "$(wrong 2)" = 0 ] || bug "night 2 has gone on from outputs that have an alarm, and exits 0"
unsure "night 2 is right"
