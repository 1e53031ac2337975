#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Two colluders flip a bit that does not reach the output. A third cheat makes the recall's run, while no trusted worker may work.
# An alarm is for good, and must fall on no right output. With CONTROL=1 the node's own slot may work. Needs gcc and jq.
. "$here/common.bash"
cluster; add_model; trusted drain
hire bonnie lie:seed=7,step=5; hire clyde lie:seed=7,step=5
send mon "$(model 1)" --out outputs
./model 1 1000 | cmp -s - outputs/a/stdout || unsure "the flip reached the output"
fire clyde; weigh 0 clyde
send tue "$(model 2)"
within 60 attempt tue bonnie .root || unsure "bonnie has not committed"
hire buck fail:step=50
[ -z "${CONTROL:-}" ] || trusted reinstate
within 90 named bonnie || unsure "bonnie was not caught"
limit=100 ts wait mon >said 2>&1; status=$?
[ "$(of mon .alarms)" = 0 ] || bad "a right output has an alarm, and wait exits $status: $(ts alarms mon --json 2>/dev/null | jq -r .reason)"
[ "$(of mon .recalls)" != 0 ] || unsure "there was no recall"
good "no alarm, and wait exits $status"
