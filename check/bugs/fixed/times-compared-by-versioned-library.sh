#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
cat >l.c <<'P'
#include <sys/stat.h>
int stale(void) { struct stat a, b; stat("table", &a), stat("nml", &b); return b.st_mtime > a.st_mtime; }
P
cat >m.c <<'P'
#include <stdio.h>
int stale(void);
int main(int argc, char **argv) { /* prints the newer of two files, or with a 1 always the table */
	char line[99] = "";
	fputs(fgets(line, sizeof line, fopen(stale() && *argv[1] != '1' ? "nml" : "table", "r")), stdout);
}
P
# The lab's own library compares, and has a version in its name. CONTROL=1: it has none.
lib=libl.so.1; [ -z "${CONTROL:-}" ] || lib=libl.so
cc -shared -fPIC -Wl,-soname,$lib -o $lib l.c && cc -w -o m m.c $lib -Wl,-rpath,$PWD || exit 2
put() { mkdir -p $(dirname $1); echo $2 >$1; touch -d "$3 hours ago" $1; }
put c/1 co2=1 5; put c/2 co2=2 5; put nml co2=1 4; put table co2=1 1
if ! timeout -s KILL ${patience:-120} twinstep exec --out $scratch/runs --file 'nml=c/{1..2}' -- ./m '{1..2}' </dev/null >$scratch/log 2>&1; then
	grep -q 'takes the place' $scratch/log || exit 2
	echo "ok: it was refused"; exit 0
fi
got=$(cat $scratch/runs/2/stdout) || exit 2
[ "$got" = co2=2 ] || { echo "BUG: member 2 took the lab's table for newer than its namelist"; exit 1; }
echo "ok: $got"
