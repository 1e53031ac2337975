#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
init() { local nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
# A rehearsal is run by the same user on the same machine.
# That user's state folder is on a tmpfs. The real node starts once, the tmpfs is emptied, and later there is a real restore.
init 1; mkdir mem trial; [ -n "${CONTROL:-}" ] || mount -t tmpfs none mem || unsure "no tmpfs"
trial=trial; home=$scratch/mem
boot() { XDG_STATE_HOME=$home twinstep coordinator --config "$1/node-1.conf" --data "$2" ${4:-} >>"$2.log" 2>&1 & pid[$3]=$!; }
boot keys n1 1; batch mon 1; ts token create --name anna --role submitter >anna.token 2>/dev/null; ts backup night.tar >/dev/null || unsure "no backup"
ts restore night.tar --rehearse --data t1 --nodes "$(address 5)" >/dev/null && mv t1-config/* $trial || unsure "cannot restore"
stop 1 # or its next note may hide the rehearsal's
boot $trial t1 5
( export TWINSTEP_TOKEN=$(cat $trial/admin.token) XDG_STATE_HOME=$scratch/rehearser; batch trial 10; ts token revoke "$(ts token | awk '/anna/ { print $1 }')" ) || exit 2
stop 5
boot keys n1 1; within ${patience:-90} decided; serving 1 && echo serves || echo refuses; stop 1; ls keys | grep node-1
umount mem 2>/dev/null; boot keys n1 1; within ${patience:-90} serving 1 || unsure "refuses after the tmpfs was emptied"; sleep 1; stop 1
export XDG_STATE_HOME=$scratch/u2; rm -r n1; ts restore night.tar --replace --data n1 >/dev/null; boot keys n1 1; within ${patience:-90} serving 1; sleep 1; ts token | grep anna
TWINSTEP_TOKEN=$(cat anna.token) XDG_STATE_HOME=$scratch/u3 ts status >/dev/null && fine "anna's token works"; bug "a real restore revoked the token that only the rehearsal revoked"
