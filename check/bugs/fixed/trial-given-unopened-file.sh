#!/usr/bin/env bash
# The trial of program add is given data/restart, which it does not open. Every job is then told that the lab's data/obs is missing. CONTROL=1 leaves that --file out.
. check/bugs/preamble/lab.sh
cc -x c -o model - <<'END' || exit 2
#include <stdio.h>
int main(int argc, char **argv) { /* with an argument, it assimilates observations if there are any */
	char line[99] = "no observations\n";
	FILE *f = argc > 1 ? fopen("data/obs", "r") : NULL;
	if (f) fgets(line, sizeof line, f);
	fputs(line, stdout);
}
END
mkdir data; echo "281.5 K" >data/obs; echo old >"$scratch/restart"
given=(--file "data/restart=$scratch/restart"); [ -z "${CONTROL:-}" ] || given=()
ts program add m "${given[@]}" -- ./model || unsure "program add failed"
echo '{"name": "j", "program": "m", "args": ["assimilate"], "files": [{"name": "data/restart", "text": "new"}]}' >"$scratch/jobs"
if ts submit "$scratch/jobs" --batch mon --out "$scratch/out"; then
	[ "$(cat "$scratch/out/j/stdout")" != "$(./model assimilate)" ] || { echo "ok: as at home"; exit 0; }
	echo "BUG: accepted with '$(cat "$scratch/out/j/stdout")', and at home it gives '$(./model assimilate)'"; exit 1
fi
ts results mon; grep -q 'data/obs' "$scratch/log" || { ts results mon --json; grep -q 'data/obs' "$scratch/log"; } || unsure "it failed for another reason"
echo "ok: the job failed by name"
