#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
# Two bytes of an output rot on the only node. The lab asks for the batch's receipt, for which the node reads that copy.
# The output must then be computed again, and the receipt be given. With CONTROL=1 nothing rots.
found 1; worker a; worker b; online a b || unsure "no workers"; add_bulk
jobs_of 1 1 3 >mon.jsonl; ts submit mon.jsonl --batch mon --wait >said 2>&1 || unsure "mon: $(tail -1 said)"
[ -n "${CONTROL:-}" ] || flip "$(copies 1 +2500k)" 100000 || unsure "no copy"
for try in 1 2; do
	limit=30 ts receipt mon >receipt 2>said && good "the receipt is there"
	limit=60 ts wait mon >/dev/null 2>&1; waited=$?
done
bad "wait exits $waited, and receipt says: $(head -1 said)"
