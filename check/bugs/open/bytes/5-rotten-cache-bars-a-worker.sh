#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
# Two bytes of an input rot in a running worker's cache. The next night has the same input, and a new build of the model.
# The worker must fetch the input again, and the night must end. With CONTROL=1 nothing rots.
found 1; worker a; worker b; online a b || unsure "no workers"; add_bulk
head -c 5000000 /dev/urandom >forcing; jobs_of 1 3 1 forcing >night.jsonl
ts submit night.jsonl --batch mon --wait >said 2>&1 || unsure "mon: $(tail -1 said)"
[ -n "${CONTROL:-}" ] || flip "$(find a/inputs -type f -size +4M)" 1000 || unsure "the worker has no copy"
cc -O1 -static -o bulk "$here/bulk.c" && (cd trial && ts program add bulk --memory-mib 32 --disk-mib 64 -- ../bulk 1 1 </dev/null >../said 2>&1) || unsure "program add"
limit=120 ts submit night.jsonl --batch tue --wait >said 2>&1 && good "the night has ended"
grep -q 'chunk is missing' a.log || unsure "$(tail -1 said)"
bad "$(tail -1 said); the worker is: $(ts workers | grep ' a ' | xargs)"
