#!/bin/bash
# Under umask 002, a model packs the lab's directory out with tar. CONTROL=1: under 022.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
[ -n "$control" ] || umask 002
mkdir out; model 'echo $2 >out/a; tar cf out.tar --mtime=2020-01-01 out'
night 1; [ $rc = 0 ] || { grep -q 'cannot tell why' "$log" && bad "exit $rc: $(tail -2 "$log" | head -1)"; unsure "$(tail -3 "$log")"; }
tar tvf n1/1/out.tar | head -1 | cut -c1-10 >mode; expect mode "$(stat -c %A out)"
