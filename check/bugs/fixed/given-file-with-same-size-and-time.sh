#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab; exec </dev/null
ts() { timeout -s KILL ${patience:-120} twinstep "$@" >>$scratch/log 2>&1; }
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char **argv) { /* prints the newer of the table and its argument */
	struct stat a, b; char line[99] = "";
	stat("table", &a), stat(argv[1], &b);
	fputs(fgets(line, sizeof line, fopen(b.st_mtime > a.st_mtime ? argv[1] : "table", "r")), stdout);
}
P
cc -w -o m m.c || exit 2
put() { echo $2 >$1; touch -d "$3 hours ago" $1; }
# The job's namelist has the size and the time of the one that it replaces, as in an archive. CONTROL=1: it is older.
put table co2=1 1; put nml_a co2=1 4; put nml_b co2=1 4; put mine co2=2 5; [ -n "${CONTROL:-}" ] || touch -r nml_b mine
ts init $scratch/keys --nodes 127.0.0.1:7400 || exit 2
twinstep coordinator --config $scratch/keys/node-1.conf --data $scratch/node >/dev/null 2>&1 &
export TWINSTEP_TOKEN=$(cat $scratch/keys/admin.token)
for _ in $(seq 300); do ts workers && break; sleep 0.2; done
for w in ada bob; do
	token=$(twinstep owner add $w --slots 1 2>>$scratch/log) || exit 2
	twinstep worker --token "$token" --name $w --data $scratch/$w --slots 1 --nice 0 >/dev/null 2>&1 &
done
ts program add m -- ./m nml_a || exit 2
echo '{"name": "j", "program": "m", "args": ["nml_b"], "files": [{"name": "nml_b", "path": "mine"}]}' >b.jsonl
if ! ts submit b.jsonl --batch b --out $scratch/runs; then
	grep -q 'takes the place' $scratch/log || exit 2
	echo "ok: it was refused"; exit 0
fi
got=$(cat $scratch/runs/j/stdout) || exit 2
[ "$got" = co2=2 ] || { echo "BUG: the job's namelist was taken for the lab's own, and it used the lab's table"; exit 1; }
echo "ok: $got"
