#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Member 2 gives a solver half a second, and it needs several. At home the script then takes its other branch. The job must too, or fail by name.
# With CONTROL=1 the solver has ten minutes. Needs gcc.
. "$here/common.bash"
cluster; hire ada; hire bob; mkdir lab; cd lab
cc -w -O1 -o solver -xc - <<<'int main(int n, char **a) { unsigned long x = 1; for (long i = a[1][0] == 50 ? 3e9 : 9; i--;) x = x * 6364136223846793005 + (x >> 33); printf("%lu\n", x); }' || unsure "no C compiler"
allowed=0.5; [ -z "${CONTROL:-}" ] || allowed=600
printf '#!/bin/sh\ntimeout %s ./solver $1 || echo "no convergence"\n' $allowed >run.sh; chmod +x run.sh
lab -- ./run.sh '{1..2}'; status=$?
[ -d runs/1 ] || unsure "$(tail -3 ../said)"
[ ! -d runs/2 ] || [ "$(./run.sh 2)" = "$(cat runs/2/stdout)" ] || bad "exec exited $status with \"$(cat runs/2/stdout)\", where a native run gives \"$(./run.sh 2)\""
good "exec exited $status, and no saved output differs"
