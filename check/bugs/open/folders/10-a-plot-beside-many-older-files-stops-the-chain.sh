#!/bin/bash
# Monday writes 100 files, which each night reads. The lab saves a plot beside them. CONTROL=1: it does not.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
model '[ $1 = 1 ] && for i in {1..100}; do echo $i >tile_$i; done; cat tile_* | wc -l; echo $1 >restart'
sound 1; sound 2; [ -n "$control" ] || echo plot >n1/1/plot.png
night 3; [ $rc = 0 ] || { grep -q 'too many inputs' "$log" && bad "exit $rc: $(tail -2 "$log" | xargs -d '\n')"; unsure "$(tail -3 "$log")"; }
expect n3/1/stdout 100
