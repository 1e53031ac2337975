#!/usr/bin/env bash
# The configuration is read-only, so the notes are in the user's state folder. The same user rehearses a restore at the real address,
# in a network of its own. CONTROL=1 gives that node another state folder.
set -u
. check/bugs/preamble/nodes.sh
init 1; mount --bind keys keys && mount -o remount,ro,bind keys || unsure "no mount"
start_all; write mon && ts backup night.tar >/dev/null && ts restore night.tar --rehearse --data t1 --nodes "$(address 1)" >/dev/null || unsure "no backup"
ocean try.jsonl 2 1
unshare --net bash -c 'ip link set lo up
	XDG_STATE_HOME=$XDG_STATE_HOME${CONTROL:-} twinstep coordinator --config t1-config/node-1.conf --data t1 2>t1.log &
	timeout '${patience:-90}' twinstep submit try.jsonl --batch try --token-file t1-config/admin.token; ended=$?; kill $!; wait; exit $ended' >/dev/null 2>&1 || unsure "no rehearsal"
limit=20 write tue && fine "the real cluster serves"
within 60 grep -q "before a restore" n1.log && bug "the rehearsal has stopped the real cluster"; unsure "no write"
