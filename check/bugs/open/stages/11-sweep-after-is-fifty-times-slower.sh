#!/bin/bash
# sweep --after with a table of 20,000 rows. CONTROL=1: it has the column name.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
printf '#!/bin/sh\necho $1\n' | script run.sh; ts program add m -- ./run.sh x </dev/null >$log 2>&1; kill $last
first=id; [ -z "$control" ] || first=name; (echo $first,b; seq 20000 | awk '{print $1","$1/3}') >../t.csv
ts sweep m 'b={b}' --as-file nml --table ../t.csv | ts submit - --batch mon >$log 2>&1 || unsure "$(tail -2 $log)"
t=$SECONDS; ts sweep m 'b={b}' --as-file nml --table ../t.csv --after mon >/dev/null 2>$log || unsure "$(tail -2 $log)"
t=$((SECONDS - t)); [ $t -lt 5 ] || bad "it took $t s"; good "it took $t s"
