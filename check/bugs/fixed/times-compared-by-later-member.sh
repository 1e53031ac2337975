#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#define stat(name, to) syscall(SYS_stat, name, to) /* this stands for an installed library */
int main(int argc, char **argv) { /* prints the newer of two files, or with a 1 always the first */
	struct stat a, b; char line[99] = "";
	stat(argv[1], &a), stat(argv[2], &b);
	fputs(fgets(line, sizeof line, fopen(argv[*argv[3] != '1' && b.st_mtime > a.st_mtime ? 2 : 1], "r")), stdout);
}
P
cc -w -o m m.c || exit 2
put() { mkdir -p $(dirname $1); echo $2 >$1; touch -d "$3 hours ago" $1; }
# Only member 2 compares the lab's table with its namelist. CONTROL=1: member 1 does too.
put c/1 co2=1 5; put c/2 co2=2 5; put nml co2=1 4; put table co2=1 1; members='{1..2}'; [ -z "${CONTROL:-}" ] || { members='{2..3}'; cp -p c/2 c/3; }
if ! timeout -s KILL ${patience:-120} twinstep exec --out $scratch/runs --file "nml=c/$members" -- ./m table nml "$members" </dev/null >$scratch/log 2>&1; then
	grep -q 'takes the place' $scratch/log || exit 2
	echo "ok: it was refused"; exit 0
fi
got=$(cat $scratch/runs/2/stdout) || exit 2
[ "$got" = co2=2 ] || { echo "BUG: member 2 took the lab's table for newer than its namelist"; exit 1; }
echo "ok: $got"
