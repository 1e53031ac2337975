#!/bin/bash
# Each night writes 50,000 dated files that --keep leaves out. CONTROL=1: they have the same names each night.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
cat >../m.c <<'X'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char **v) { char n[40]; for (int i = 0; i < atoi(v[2]); i++) sprintf(n, "%s.%d", v[1], i), close(creat(n, 0644)); fputs("ran\n", fopen("restart", "a")); }
X
cc ../m.c -o model || unsure "no compiler"
as "$scratch/twinstep" program add m --jail-only --disk-mib 500 --memory-mib 200 --keep restart -- ./model a 10 >$log 2>&1 || unsure "$(tail -2 $log)"
last=
for n in 1 2 3 4 5; do
	ts sweep m "${control:-$n} 50000 {1..1}" --as-args ${last:+--after $last} >../jobs 2>$log || unsure "$(tail -2 $log)"
	if ! ts submit ../jobs --batch n$n --out ../n$n >$log 2>&1; then
		grep -q 'too many names' $log && bad "night $n cannot go on from the night before"
		unsure "night $n: $(tail -6 $log)"
	fi
	last=n$n
done
good "five nights have run"
