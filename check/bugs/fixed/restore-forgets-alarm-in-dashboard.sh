#!/usr/bin/env bash
# A user has seen an alarm, and a restore forgets it. The command line then refuses the output, but the same user's dashboard hands it over, and says yes.
# CONTROL=1: the backup has the alarm.
set -u
export TWINSTEP_TEST_SEED=lucky # no sample catches the colluders
. check/bugs/preamble/nodes.sh
init 1; start_all
mkdir lab && cd lab && cc -w -O1 -o model "$here/soil.c" || unsure "no compiler"
ts program add model --jail-only --function day --every 1 -- ./model 1 >/dev/null 2>&1 </dev/null || unsure "no program"
within ${patience:-60} ts workers drain referee/node-1 >/dev/null 2>&1 || unsure "no pool"
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=2000; done
echo '{"name":"m","program":"model","args":["1"]}' | ts submit - --batch mon --out mon && ./model 1 && ! cmp -s soil.bin mon/m/soil.bin || unsure "the lie failed"
twinstep dashboard --listen 7480 >../link 2>../dashboard.log &
within ${patience:-30} grep -qs key= ../link || unsure "no dashboard"
page() { curl -sS -m 30 -w '\n%{http_code}\n' -H "Authorization: Bearer $(sed 's/.*key=//' ../link)" "http://127.0.0.1:7480/api/$1"; }
[ -n "${CONTROL:-}" ] || ts backup ../night.tar || unsure "no backup"
ts workers reinstate referee/node-1; ts audit mon; ts wait mon; ts alarms mon && unsure "no alarm"
page alarms | grep -q '"mon"' || unsure "the dashboard shows no alarm"
[ -z "${CONTROL:-}" ] || ts backup ../night.tar || unsure "no backup"
restore ../night.tar; ts results mon --out again && unsure "the command line has handed it over"
answers() { page nodes | grep -q LEADER && ! page batches | tail -1 | grep -q 502; }; within ${patience:-30} answers
page 'report?batch=mon' | grep -o '"answer":"[a-z-]*"'
[ "$(page 'output?batch=mon&job=m' | tail -c 4)" != 200 ] || bug "the dashboard hands over an output on which this user has seen an alarm"
fine "the dashboard refuses it"
