#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../open/cluster.bash"
# In the second leg of four, two colluders flip a bit that never reaches the output. An audit finds that.
# An alarm is for good, and must fall on no right output. With CONTROL=1 the run has no legs. Needs gcc and jq.
. "$here/../open/known/common.bash"
cluster; add_model; trusted drain
hire bonnie lie:seed=7,step=25; hire clyde lie:seed=7,step=25
legs=(--leg 20); [ -z "${CONTROL:-}" ] || legs=()
send mon "$(model 1)" "${legs[@]}" --out outputs
./model 1 1000 | cmp -s - outputs/a/stdout || unsure "the flip reached the output"
trusted reinstate
ts audit mon >/dev/null 2>&1
limit=60 ts wait mon >/dev/null 2>&1; status=$?
[ "$(of mon .alarms)" = 0 ] || bad "a right output has an alarm, and wait exits $status: $(ts alarms mon --json 2>/dev/null | jq -r .reason)"
[ "$(of mon .recalls)" != 0 ] || unsure "there was no audit"
good "no alarm, and wait exits $status"
