#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
build_ahead
fast() { ./ahead "$([ -n "${CONTROL:-}" ] && echo 0 || echo 7200)" twinstep coordinator --config keys/node-1.conf --data n1 "$@" >>n1.log 2>&1 & pid[1]=$!; }
# The fast clock's note is beside the configuration. The notes then get a volume. One run uses another copy of the configuration, and so cannot see that note.
init 1; cp -a keys copy; fast; batch mon 1; stop 1; mkdir n1-notes
start 1; batch tue 10; stop 1; cp -a n1 old
mv keys away; mv copy keys; start 1; batch wed 20; stop 1; mv keys copy; mv away keys
rm -r n1; mv old n1; start 1; export XDG_STATE_HOME=$scratch/another-user
within ${patience:-90} decided || unsure "the node neither serves nor refuses"
serving 1 || fine "the node refuses the old disk"
ts status wed && unsure "the batch is there"
bug "the node serves without a confirmed batch, though one of its notes shows it"
