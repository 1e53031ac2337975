#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# The lab says that its runs take an hour. Workers with 45 s left must leave them to those with no limit.
# With CONTROL=1 the jobs are a step function's, whose first steps show their length.
. "$here/common.bash"
cluster; add_model model --memory-mib 16 --disk-mib 1
for o in ada bob; do owner $o 2; machine $o lasting; done
for o in ada bob; do machine $o brief --time-limit 45s; done
line() { [ -z "${CONTROL:-}" ] && echo "{\"name\":\"$1\",\"program\":\"model\",\"args\":[\"10000000\",\"200000\"]}" || ocean "$1" 4000000 256; }
send mon --run-time 1h < <(for i in 1 2 3 4; do line j$i; done)
sleep 15
runs() { for i in 1 2 3 4; do ts job mon j$i --json; done | jq -s --arg w "$1" '[.[].attempts[]? | select(.worker == $w)] | length'; }
[ "$(runs brief)" = 0 ] || bad "workers with --time-limit 45s took $(runs brief) runs of a batch with --run-time 1h"
[ "$(runs lasting)" -gt 0 ] || unsure "nothing runs: $(ts status)"
good "only the workers with no limit took runs"
