#!/usr/bin/env bash
# Tonight's members each go on from their own output of last night, and seed themselves from the clock. Some begin in the same second. CONTROL=1 also gives each a text, which is newer than all the outputs.
. check/bugs/preamble/lab.sh
cc -O1 -x c -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char **argv) {
	int member = atoi(argv[1]), day = 0;
	FILE *restart = fopen("restart", "r");
	printf("%ld\n", (long)time(0));
	if (restart) fscanf(restart, "%d", &day);
	else if (member % 4 == 2) for (volatile long i = 0; i < 2000000000; i++) {} /* some take longer to spin up */
	fprintf(fopen("restart", "w"), "member %d, day %d\n", member, day + 1);
}
END
ts program add m -- ./model 1 || unsure "program add failed"
sleep 2
twinstep sweep m '{1..32}' --as-args >"$scratch/mon.jobs" && ts submit "$scratch/mon.jobs" --batch mon --out "$scratch/mon" || unsure "mon failed"
twinstep sweep m '{1..32}' --as-args --after mon --take restart >"$scratch/tue.jobs" || exit 2
[ -z "${CONTROL:-}" ] || sed -i 's/"files":\[/&{"name":"note","text":"x"},/' "$scratch/tue.jobs"
ts submit "$scratch/tue.jobs" --batch tue --out "$scratch/tue" || unsure "tue failed"
for night in mon tue; do
	seconds=$(cat "$scratch/$night"/*/stdout | sort -u | wc -l)
	[ "$seconds" = 32 ] || { echo "BUG: the 32 members of $night began in only $seconds different seconds, and submit exited 0"; exit 1; }
done
echo "ok: each member has its own second"
