#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
build_ahead
fast() { ./ahead "$([ -n "${CONTROL:-}" ] && echo 0 || echo 7200)" twinstep coordinator --config keys/node-1.conf --data n1 "$@" >>n1.log 2>&1 & pid[1]=$!; }
# The run without the volume comes straight after the run with the fast clock. With THIRD=1 the fast clock's note is beside the configuration, and there is a run in between.
init 1; [ -n "${THIRD:-}" ] || mkdir n1-notes
fast; batch mon 1; stop 1
[ -z "${THIRD:-}" ] || { mkdir n1-notes; start 1; batch tue 10; stop 1; }
cp -a n1 old; mv n1-notes away; start 1; batch wed 20; stop 1; mv away n1-notes
rm -r n1; mv old n1; start 1; export XDG_STATE_HOME=$scratch/another-user
within ${patience:-90} decided || unsure "the node neither serves nor refuses"
serving 1 || fine "the node refuses the old disk"
ts status wed && unsure "the batch is there"
bug "the node serves without a confirmed batch, though one of its notes shows it"
