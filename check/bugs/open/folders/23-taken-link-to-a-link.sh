#!/bin/bash
# out is taken as in. Monday writes out/g0, and links out/grid to it. Later nights link out/grid to ../in/grid. CONTROL=1: Monday writes out/grid itself.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
mkdir in; echo first >in/g0; ln -s g0 in/grid
write='echo own >out/g0; ln -s g0 out/grid'; [ -z "$control" ] || write='echo own >out/grid; ln -s r out/l'
model "cat in/grid || exit; mkdir out; if [ -e in/r ]; then ln -s ../in/grid out/grid; else $write; fi; echo >out/r"
swept() { ts sweep m '{1..1}' ${2:+--after $2 --take in=out} >../jobs 2>$log && ts submit ../jobs --batch $1 --out ../$1 >$log 2>&1; }
as "$scratch/twinstep" program add m -- ./run.sh >$log 2>&1 && swept mon && swept tue mon || unsure "$(tail -2 $log)"
swept wed tue || { grep -q 'it needs' $log && good "it fails by name"; } || unsure "$(tail -2 $log)"
expect ../wed/1/stdout own
