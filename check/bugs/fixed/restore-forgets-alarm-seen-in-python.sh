#!/usr/bin/env bash
# A lab sees an alarm with Python's status(), and a restore forgets it. CONTROL=1: the lab sees it with wait().
set -u
export TWINSTEP_TEST_SEED=lucky # no sample catches the colluders
. check/bugs/preamble/nodes.sh
init 1; start_all
mkdir lab && cd lab && cc -w -O1 -o model "$here/soil.c" || unsure "no compiler"
ts program add model --jail-only --function day --every 1 -- ./model 1 >/dev/null 2>&1 </dev/null || unsure "no program"
within ${patience:-60} ts workers drain referee/node-1 >/dev/null 2>&1 || unsure "no pool"
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=2000; done
echo '{"name":"m","program":"model","args":["1"]}' | ts submit - --batch mon --out mon && ./model 1 && ! cmp -s soil.bin mon/m/soil.bin || unsure "the lie failed"
anna() { XDG_STATE_HOME=$scratch/anna PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$root/python timeout ${patience:-120} python3 -c "import twinstep; c = twinstep.Client(); $1"; }
anna 'assert c.wait("mon", progress=False).whole' && ts backup ../night.tar || unsure "no backup"
ts workers reinstate referee/node-1; ts audit mon; ts wait mon
anna "b = c.$([ -n "${CONTROL:-}" ] && echo wait || echo status)('mon'); print(b); assert b.alarms == 1" || unsure "she sees no alarm"
restore ../night.tar
anna 'print(c.status("mon")); c.download("mon", "again")' 2>../anna.log && bug "she has seen the alarm, and now download() hands the wrong output over with no word"
grep -q Rewritten ../anna.log || unsure "$(tail -n 1 ../anna.log)"; fine "it raises Rewritten"
