#!/bin/bash
# After night 3 the lab deletes night 1's history, which no job has read, and repeats night 3's command. CONTROL=1: it deletes nothing.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
. "$here/common.bash"
model 'n=0; [ ! -e restart ] || read n <restart; echo $((n + $2)) >restart; echo $n >history$1.nc'
sound 1; sound 2; sound 3
[ -n "$control" ] || rm n1/*/history1.nc
night 3
grep -q 'already has' "$log" && [ $rc = 0 ] && good "nothing ran again"
grep -Eq 'Submitted|has changed|you have removed' "$log" && bad "exit $rc: $(grep -Ev '^ |^They|^Workers' "$log")"; unsure "$(tail -3 "$log")"
