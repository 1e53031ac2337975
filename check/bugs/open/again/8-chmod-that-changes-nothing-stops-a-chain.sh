#!/bin/bash
# Between two nights the lab runs chmod -R, which changes no mode. CONTROL=1: it does not.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
. "$here/common.bash"
model 'read n <restart; echo $((n + 1)) >restart; echo $n'
echo 0 >restart; sound 1
[ -n "$control" ] || chmod -R u+rX .
night 2; [ $rc = 0 ] || { grep -q 'you have changed' "$log" && bad "$(tail -2 "$log")"; unsure "$(tail -3 "$log")"; }
expect n2/1/stdout 1
