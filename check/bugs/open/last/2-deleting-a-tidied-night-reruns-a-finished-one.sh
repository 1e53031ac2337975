#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# The lab deletes night 1's history before night 3, then night 1's whole folder, and repeats night 3. CONTROL=1: it deletes only the whole folder.
. "$here/common.bash"
model 'n=0; [ ! -e restart ] || read n <restart; echo $((n + $2)) >restart; echo $n >history$1.nc'
sound 1; sound 2; [ -n "$control" ] || rm n1/*/history1.nc; sound 3
rm -r n1; night 3
grep -q 'already has' "$log" && [ $rc = 0 ] && good "nothing ran again"
grep -Eq 'Submitted|has changed' "$log" && bad "exit $rc: $(grep -Ev '^ |^They|^Workers' "$log")"; unsure "$(tail -3 "$log")"
