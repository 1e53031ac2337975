#!/usr/bin/env bash
export PROJECT=${PROJECT:-$PWD}
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# `exec` is interrupted, and its batch ends. The only node then loses its blobs: the outputs and the program.
# With CONTROL=1 it loses them before the jobs have run. Needs gcc and jq.
. "$here/common.bash"
cluster; mkdir lab; (cd lab; build_model) || exit 2
run() { (cd lab; lab --out runs -- ./model '{1..2}'); }
limit=10 run; [ $? = 124 ] || unsure "exec was not interrupted: $(tail -3 said)"
batch=$(ts status --json | jq -r .batch)
if [ -z "$control" ]; then
	hire ada; hire bob; ts wait "$batch" >said 2>&1 || unsure "$(cat said)"
	{ kill -9 "${pid[@]}"; wait "${pid[@]}"; } 2>/dev/null; rm -rf ada bob
fi
{ kill -9 $node; wait $node; } 2>/dev/null
find n1/blobs -type f -regextype egrep -regex '.*/[0-9a-f]{60,64}.*' -delete
node; hire ada; hire bob
for try in 1 2 3 4 5; do
	limit=45 run; status=$?
	[ $status = 0 ] && [ -s lab/runs/2/stdout ] && good "try $try has mended it"
	[ $status = 3 ] || unsure "exec exits $status: $(tail -3 said)"
	sleep 3
done
bad "the same exec exits 3 five times, and submits nothing ($(ts status --json | wc -l) batch): $(tail -2 said | tr '\n' ' ') report: $(ts report "$batch" | head -2 | tr '\n' ' ')"
