#!/bin/bash
# A failed member is run again, and its accepted output is moved among the others. CONTROL=1: it had not failed.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
printf '#!/bin/sh\n[ -e restart ] && exec cat restart; [ $1 != 2'$control' ] && echo whole$1 >restart\n' | script run.sh
ts program add m -- ./run.sh 1 </dev/null >$log 2>&1
mkdir ../mon; ts sweep m --as-args '{1..2}' | ts submit - --batch mon --out ../mon >$log 2>&1
echo '{"name":"2","program":"m","args":["3"]}' | ts submit - --batch fix --out ../fix >$log 2>&1 || unsure "$(tail -2 $log)"
rm -rf ../mon/2; mv ../fix/2 ../mon
try --out ../tue --after ../mon -- ./run.sh '{1..2}'; grep -q 'has no output' $log && bad "$(tail -2 $log | head -1)"
grep -q whole3 ../tue/2/stdout || unsure "$(tail -2 $log)"; good "it went on from the mended member"
