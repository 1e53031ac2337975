#!/bin/bash
# Last night has changed nml, which --keep leaves out, and tonight's program has a new one. CONTROL=1: last night has left it alone.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
echo mon >nml; change='echo used >nml'; [ -z "$control" ] || change=:
model "cat nml; $change; echo >restart"
add() { as "$scratch/twinstep" program add m --keep restart -- ./run.sh 1 >$log 2>&1 || unsure "$(tail -2 $log)"; }
add; ts sweep m '{1..2}' --as-args | ts submit - --batch mon --wait >$log 2>&1 || unsure "$(tail -2 $log)"
echo tuesday >nml; add
ts sweep m '{1..2}' --as-args --after mon >../jobs 2>$log; rc=$?; refusal nml
ts submit ../jobs --batch tue --out ../tue >$log 2>&1 || { grep -q 'it needs' $log && bad "the job lacks a file that the program has"; } || unsure "$(tail -2 $log)"
expect ../tue/2/stdout tuesday
