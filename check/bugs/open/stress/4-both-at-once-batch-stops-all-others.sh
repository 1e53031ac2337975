#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Only the lab's own machine has the memory for a batch with --both-at-once. A small batch that fits the volunteer too must still run.
# With CONTROL=1 the large batch lacks that flag.
. "$here/common.bash"
cluster; machine ada w
ts owner invite crowd --slots 1 >crowd.token 2>said || unsure "owner invite: $(cat said)"
machine crowd w --memory 120MB
flag=--both-at-once; [ -z "${CONTROL:-}" ] || flag=
send large $flag < <(for i in $(seq 80); do ocean j$i 1 700 $i; done)
sleep 45
send small < <(ocean a 1000)
limit=120 ts wait small >/dev/null 2>&1 && good "the small batch is accepted"
ts status
ts cancel large >/dev/null 2>&1; limit=40 ts wait small >/dev/null 2>&1 || unsure "it does not run by itself either: $(ts status small)"
bad "the small batch waited for two minutes beside idle workers, and ran only once the large one was cancelled"
