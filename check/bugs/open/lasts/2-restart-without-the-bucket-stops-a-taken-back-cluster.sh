#!/bin/bash
# A restore is taken back, with the bucket up, and the old cluster serves. Before a user has written, it restarts during an outage of the bucket.
# CONTROL=1 leaves the outage out. WORK=1 has a batch from before the restore run to its end first.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
B=1; found; hire a; hire b; stop a b; ocean 1..2 >m.jsonl; t ts submit m.jsonl --batch mon && t ts backup b.tar || unsure set-up
down; cp -a home home2; mkdir keys2; cp keys/*.conf keys2; HOME=$scratch/home2 t ts restore b.tar --data r1 --replace --config keys2/node-1.conf || unsure restore
HOME=$scratch/home2 keys=keys2 data=r up; sleep 2; data=r down; up
[ -z "${WORK:-}" ] || { hire a; hire b; t ts wait mon && t ts results mon --out out || unsure "no work"; }
t ts status || unsure "not taken back"; down
[ -n "${CONTROL:-}" ] || fire s3; for n in $(seq $N); do start $n; done; sleep 12; [ -n "${CONTROL:-}" ] || s3
ts submit m.jsonl --batch tue --timeout 25s >said 2>&1 && good "it serves"
grep -h '^twinstep:' n1.log || unsure "$(cat said)"; up; t ts submit m.jsonl --batch tue && echo "a second start cures it"
bad "the only running cluster has stopped itself when the bucket came back"
