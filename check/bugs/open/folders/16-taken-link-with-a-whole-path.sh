#!/bin/bash
# Last night has linked out/grid to in/grid by its whole path, and out is taken as in. CONTROL=1: the link is relative.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
mkdir in; echo grid >in/grid; top='$PWD'; [ -z "$control" ] || top=..
model "cat in/grid; mkdir out; ln -s $top/in/grid out; echo >out/restart"
add() { as "$scratch/twinstep" program add m -- ./run.sh 1 >$log 2>&1 || unsure "$(tail -2 $log)"; }
add; ts sweep m '{1..2}' --as-args | ts submit - --batch mon --wait >$log 2>&1 || unsure "$(tail -2 $log)"
ts sweep m '{1..2}' --as-args --after mon --take in=out >../jobs 2>$log; rc=$?; refusal grid
ts submit ../jobs --batch tue --out ../tue >$log 2>&1 || { grep -q 'it needs' $log && bad "the job lacks a file that the program has"; } || unsure "$(tail -2 $log)"
expect ../tue/2/stdout grid
