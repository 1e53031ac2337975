#!/bin/bash
# Restarts written 2 s apart are compared in whole seconds after submit --out. CONTROL=1: they are downloaded 12 s later.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
script run.sh <<'E'
#!/bin/sh
for r in f e d c b a; do echo $r >restart_$r; sleep $1; done
E
ts program add m -- ./run.sh 0 </dev/null >$log 2>&1 || unsure "$(tail -2 $log)"
ts sweep m '{2..2}' --as-args | ts submit - --batch mon --out ../mon >$log 2>&1 || unsure "$(tail -2 $log)"
[ -z "$control" ] || { sleep 12; rm -r ../mon; ts results mon --out ../mon >$log 2>&1; }
n=$(stat -c %Y ../mon/2/restart_* | sort -u | wc -l)
[ $n = 6 ] || bad "six restarts that were written 2 s apart have $n different seconds"; good "six seconds"
