#!/usr/bin/env bash
# Members seed themselves from the real time that times() returns, and all get the same. CONTROL=1 uses CLOCK_MONOTONIC, which is the same clock at home.
. check/bugs/preamble/lab.sh
cc -x c ${CONTROL:+-DCONTROL} -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
#include <sys/times.h>
#include <time.h>
int main(int argc, char **argv) {
#ifdef CONTROL
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now), srand(now.tv_sec * 100 + now.tv_nsec / 10000000);
#else
	struct tms used;
	srand(times(&used));
#endif
	printf("member %s draws %d\n", argv[1], rand());
}
END
ts exec --out "$scratch/runs" -- ./model '{1..4}' || unsure "exec failed"
kinds=$(cut -d' ' -f4 "$scratch"/runs/*/stdout | sort -u | wc -l)
[ "$kinds" = 4 ] || { echo "BUG: exec exited 0, and 4 members drew $kinds different number(s); warnings of like outputs: $(grep -c 'same output' "$scratch/log")"; exit 1; }
echo "ok: each member has its own number"
