#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A flipped bit makes a machine's run endless. The machine stays online, and would answer.
# Bad hardware must be caught and named at its step. With CONTROL=1 the model gives up after 40 steps. Needs gcc and jq.
. "$here/common.bash"
cluster
cc -O2 -o model -DOFF=${CONTROL:-0} -xc - <<'END' || unsure "no C compiler"
#include <stdio.h>
static long room[1 << 19];
static volatile long *cells;
__attribute__((noinline)) long advance(void) {
	long error = 0;
	for (int i = 0; i < 1 << 18; i++) error |= cells[i] ^ 1;
	return error;
}
int main(void) {
	long steps = 1;
	cells = (long *)((long)(room + (1 << 17)) & -(1L << 19));
	for (int i = 0; i < 1 << 18; i++) cells[i] = 1;
	while ((advance() || steps < 10) && !(OFF && steps == 40)) steps++;
	printf("%ld steps\n", steps);
}
END
ts program add model model --function advance --jail-only --memory-mib 16 --disk-mib 1 </dev/null >said 2>&1 || unsure "$(cat said)"
hire faulty flip:step=5,seed=1
send mon '{"name":"a","program":"model","args":["a"],"steps":1000000000000}' --run-time 2s
within 60 attempt mon faulty true || unsure "it did not start"
hire ada; hire bob
limit=180 ts wait mon >/dev/null 2>&1 || unsure "the job did not end"
within 60 named faulty && good "it is named"
bad "the machine has no verdict. It is $(ts workers --json | jq -r 'select(.owner == "faulty") | .state'), and its attempt is $(ts job mon a --json | jq -c '.attempts[0] | {state, signed_steps, refuted}')"
