#!/bin/bash
# docs/upgrading.md: an older result is confirmed if its replay gives the same files, even packed in other bytes.
# A model that makes its history file with mode 0755 runs in 14 legs at 88c8937c, and a second night is built on it.
# After the upgrade one of its workers flips a bit in another job. CONTROL=1: the same with no legs.
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
leg="--leg 4"; [ -z "${CONTROL:-}" ] || leg=
new=$TWINSTEP; TWINSTEP=$(command -v twinstep-88c8937c) || unsure "no twinstep-88c8937c in PATH"
cat >m.c <<'C'
#include <fcntl.h>
#include <stdio.h>
static unsigned long g[4096];
__attribute__((noinline)) void step(long i) { unsigned long x = i; for (long k = 0; k < 200000; k++) { x = x * 6364136223846793005UL + g[k & 4095]; g[k & 4095] ^= x >> 7; } }
int main(int c, char **v) {
	int history = creat("history", 0755);
	if (c > 2) fscanf(fopen(v[2], "r"), "%lx", g);
	for (long i = 0; i < 55; i++) step(i), dprintf(history, "%lx\n", g[0]);
	fprintf(fopen("out", "w"), "%lx\n", g[5]);
}
C
gcc -w -O1 -static -o m m.c || unsure gcc
cluster; machine one a; a=$last; machine two b; b=$last
ts program add m ./m --function step --memory-mib 32 --disk-mib 8 --jail-only >/dev/null 2>&1 || unsure "program add"
echo '{"name":"j","program":"m","args":["cold"]}' | ts submit - --batch mon $leg --wait >said 2>&1 || unsure "mon: $(cat said)"
echo '{"name":"j","program":"m","args":["from","in"],"files":[{"output_of":"mon/j","from":"out","name":"in"}]}' | ts submit - --batch tue --wait >said 2>&1 || unsure "tue: $(cat said)"
stop $a $b; stop $node; TWINSTEP=$new; node; machine one a --misbehave flip:step=5000; machine two b; machine three c
ts workers drain three/c >/dev/null 2>&1; ocean other 20000; within 60 convicted a || unsure "a is not convicted"; ts workers reinstate three/c >/dev/null 2>&1
limit=100 ts wait tue >/dev/null 2>&1; limit=60 ts audit mon; limit=100 ts wait tue; status=$?
ts job mon j | head -24; ts job mon j --leg 1 | tail -3; ts status; ts report mon | head -8; limit=30 ts retry tue
[ $status = 0 ] && good "the recall confirmed the result"
[ $status = 3 ] || unsure "wait exited $status"
[ "$(ts run mon j --json 2>/dev/null | jq .sha256)" = "$(ts job mon j --json | jq .sha256)" ] || unsure "the new version gives another output"
bad "the new version computes the same output, yet the result is blocked for good, with the night that was built on it"
