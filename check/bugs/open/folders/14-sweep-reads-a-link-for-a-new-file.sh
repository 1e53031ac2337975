#!/bin/bash
# Last night has linked forcing to the climatology, and tonight the program has a real file there. CONTROL=1: last night has removed its link.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
echo clim >clim
model "[ -e forcing ] || ln -s clim forcing; cat forcing${control:+; [ ! -L forcing ] || rm forcing}"
add() { as "$scratch/twinstep" program add m --include clim -- ./run.sh 1 >$log 2>&1 || unsure "$(tail -2 $log)"; }
add; ts sweep m '{1..2}' --as-args | ts submit - --batch mon --wait >$log 2>&1 || unsure "$(tail -2 $log)"
echo real >forcing; add
ts sweep m '{1..2}' --as-args --after mon >../jobs 2>$log; rc=$?; refusal forcing
ts submit ../jobs --batch tue --out ../tue >$log 2>&1 || unsure "$(tail -2 $log)"
expect ../tue/2/stdout real
