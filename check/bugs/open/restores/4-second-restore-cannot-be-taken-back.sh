#!/bin/bash
# A restore can be taken back, by starting on the old directories, until it has confirmed a write or an outcome (P176).
# After a loss the operator restores Monday's backup and looks at it, tries Tuesday's, and goes back to Monday's directory.
# CONTROL=1 makes one write in Monday's ledger before the second restore.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
write() { ts token create --role reader >>log 2>&1 || unsure write; }
restore() { ts restore $1 --data m1/data --replace >>log 2>&1 || unsure restore; start 1; up; ts status >>log 2>&1 || unsure status; }
keys 1; machine 1; start 1; up
write; ts backup mon.tar >>log 2>&1; write; ts backup tue.tar >>log 2>&1
stop 1; rm -r m1/data; restore mon.tar
[ -z "${CONTROL:-}" ] || write
stop 1; mv m1/data old; restore tue.tar
stop 1; rm -r m1/data; mv old m1/data; start 1
within 20 serves && good "the restore was taken back"
grep -q 'confirmed writes that are on no disk' n1.log && bad "neither restore confirmed anything, but the node waits: $(tail -n 1 n1.log | cut -d'"' -f2)"
unsure "$(tail -n 2 n1.log)"
