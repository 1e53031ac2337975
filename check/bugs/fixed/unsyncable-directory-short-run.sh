#!/usr/bin/env bash
# Worker a's file system cannot sync a directory, and says EINVAL. CONTROL=1 lets the call through.
set -u
. check/bugs/preamble/nodes.sh
command -v strace >/dev/null || unsure "no strace"
init 1; start_all; mkdir a b; fault=(-e inject=fsync:error=EINVAL); [ -z "${CONTROL:-}" ] || fault=()
worker() { local owner=$1; shift; TWINSTEP_TOKEN=$(ts owner add "$owner" --slots 1 2>/dev/null) "$@" twinstep worker --name "$owner" --data "$PWD/$owner" --slots 1 --nice 0 2>"$owner.log" & }
worker a strace -f -qq -o calls -P "$PWD/a" -P "$PWD/a/traces" -e trace=fsync "${fault[@]}"; worker b
for owner in a b; do within ${patience:-90} grep -qs 'connected to the cluster' $owner.log || unsure "worker $owner did not connect"; done
for night in 1 2 3 4 5; do
	ocean jobs.jsonl 8 "${night}00" 2000; ts submit jobs.jsonl --batch "night$night" --wait >/dev/null 2>&1 || unsure "the batch did not end"
	ts workers | awk '$1 == "a" && $6 > 0 { found = 1 } END { exit !found }' && fine "the worker has vouched for a result"
	grep 'giving an attempt back.*sync' a.log && bug "the worker runs each job, and then gives it back"
done
unsure "the worker got no work"
