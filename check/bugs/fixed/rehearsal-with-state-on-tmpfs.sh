#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
init() { local nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
# A rehearsal is run by the same user on the same machine.
# That user's state folder is on a tmpfs. With COPY=1 it is on a disk, and the rehearsal's copy of the configuration is on the tmpfs, as /tmp often is.
init 1; mkdir mem trial; [ -n "${CONTROL:-}" ] || mount -t tmpfs none mem || unsure "no tmpfs"
trial=trial; home=$scratch/mem; [ -z "${COPY:-}" ] || { trial=mem; home=$scratch/home; }
boot() { XDG_STATE_HOME=$home twinstep coordinator --config "$1/node-1.conf" --data "$2" ${4:-} >>"$2.log" 2>&1 & pid[$3]=$!; }
boot keys n1 1; batch mon 1; ts token create --name anna --role submitter >anna.token 2>/dev/null; ts backup night.tar >/dev/null || unsure "no backup"
ts restore night.tar --rehearse --data t1 --nodes "$(address 5)" >/dev/null && mv t1-config/* $trial || unsure "cannot restore"
stop 1 # or its next note may hide the rehearsal's
boot $trial t1 5
( export TWINSTEP_TOKEN=$(cat $trial/admin.token) XDG_STATE_HOME=$scratch/rehearser; batch trial 10; ts token revoke "$(ts token | awk '/anna/ { print $1 }')" ) || exit 2
stop 5
grep -h noting n1.log t1.log
boot keys n1 1; within ${patience:-90} decided || unsure "the node neither serves nor refuses"
serving 1; status=$?; ts cluster status; stop 1
boot keys n1 1 --lost=1; within ${patience:-90} serving 1; sleep 2; echo "after --lost 1: $(ts token | grep anna)"; stop 1; umount -l mem 2>/dev/null
[ $status = 0 ] && fine "the real node serves after the rehearsal"
bug "the real node refuses its right disk after a rehearsal"
