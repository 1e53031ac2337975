#!/bin/bash
# Last night has removed forcing, and the lab makes another with the same time and size. CONTROL=1: it has another size.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
echo mon >forcing; touch -d 2020-01-01 forcing
model "if [ -e forcing ]; then cat forcing; rm forcing; else echo default; fi"
add() { as "$scratch/twinstep" program add m -- ./run.sh 1 >$log 2>&1 || unsure "$(tail -2 $log)"; }
add; ts sweep m '{1..2}' --as-args | ts submit - --batch mon --wait >$log 2>&1 || unsure "$(tail -2 $log)"
echo tue${control:+sday} >forcing; touch -d 2020-01-01 forcing; add
ts sweep m '{1..2}' --as-args --after mon >../jobs 2>$log; rc=$?; refusal forcing
ts submit ../jobs --batch tue --out ../tue >$log 2>&1 || unsure "$(tail -2 $log)"
expect ../tue/2/stdout tue${control:+sday}
