#!/bin/bash
# Each night removes last night's 520 named pipes, and makes them again. CONTROL=1 has 500.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
pipes=520; [ -z "$control" ] || pipes=500
model "rm -f p.*; mkfifo \$(seq -f p.%g $pipes); echo \$1 >>history"
try --jail-only --out ../mon -- ./run.sh mon; [ $rc = 0 ] || unsure "$(tail -2 $log)"
try --jail-only --out ../tue --after ../mon -- ./run.sh tue
grep -q 'named pipes' $log && bad "Tuesday is refused, though it never has over $pipes"
[ $rc = 0 ] || unsure "$(tail -2 $log)"; expect ../tue/job/history $'mon\ntue'
