#!/bin/bash
# The script stages its inputs with their times, in a directory that --keep leaves out. CONTROL=1: it uses a plain cp.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
mkdir members; echo 0 >nml; echo 1 >members/1; echo 2 >members/2; echo f >forcing
touch -d '3 days ago' members/*; touch -d '2 days ago' forcing; touch -d '1 day ago' nml
flag=-a; [ -z "$control" ] || flag=
model "mkdir run; cp $flag nml forcing run; cd run; cat nml forcing >../result"
try --out ../runs --file 'nml=members/{1..2}' --keep result -- ./run.sh
grep -q 'its result depends on that' $log && bad "refused, though no kept file depends on a time"
[ $rc = 0 ] || unsure "$(tail -2 $log)"; expect ../runs/2/result $'2\nf'
