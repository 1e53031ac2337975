#!/usr/bin/env bash
# Anna's `submit --out` waits, and her laptop sleeps. A restore forgets her batch, and a colleague uses its name. CONTROL=1: the backup has her batch.
set -u
. check/bugs/preamble/nodes.sh
init 1; start_all
ocean() { echo "{\"name\":\"m1\",\"program\":\"ocean\",\"steps\":500,\"input\":\"nx=16 ny=16 seed=$1 wind=100\"}"; }
ocean 1 >anna.jsonl; ocean 2 >ben.jsonl
for n in anna ben; do ts token create --role submitter --lab ocean --name $n >$n.token; done
[ -n "${CONTROL:-}" ] || ts backup night.tar || unsure "no backup"
XDG_STATE_HOME=$PWD/anna-state TWINSTEP_TOKEN=$(cat anna.token) twinstep submit anna.jsonl --batch mon --out anna >anna.log 2>&1 & anna=$!
within ${patience:-60} grep -q Submitted anna.log || unsure "not submitted"
[ -z "${CONTROL:-}" ] || ts backup night.tar || unsure "no backup"
sleep 1; kill -STOP $anna
restore night.tar; hire ada; hire bob
XDG_STATE_HOME=$PWD/ben-state TWINSTEP_TOKEN=$(cat ben.token) ts submit ben.jsonl --batch mon
kill -CONT $anna; wait $anna; status=$?; cat anna.log
[ $status = 0 ] || fine "her command exits $status"
ts submit anna.jsonl --batch check --out right >/dev/null 2>&1 || unsure "no reference"
cmp -s anna/m1 right/m1 || bug "her command exits 0, and has saved the output of another job"
fine "she has her own output"
