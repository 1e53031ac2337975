#!/bin/bash
# Monday removes the lab's flag for a cold start. Tuesday has --hide for it, and Wednesday has not. CONTROL=1 has no --hide.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
: >cold; model 'if [ -e cold ]; then rm cold; : >history; fi; echo $1 >>history'
hide=(--hide cold); [ -z "$control" ] || hide=()
try --out ../mon -- ./run.sh mon; try --out ../tue --after ../mon "${hide[@]}" -- ./run.sh tue
[ $rc = 0 ] || unsure "$(tail -2 $log)"
try --out ../wed --after ../tue -- ./run.sh wed
[ $rc = 0 ] || good "it is refused"; expect ../wed/job/history $'mon\ntue\nwed'
