#!/usr/bin/env bash
# A model keeps its restart files in ~/state, and is given last night's. It silently starts cold. CONTROL=1 keeps them in ./state.
. check/bugs/preamble/lab.sh
cc -w -x c ${CONTROL:+-DHERE} ${FILE:+-DONE} -o model - <<'END' || exit 2
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
int main(int argc, char **argv) {
	char dir[999], path[1100];
	int day = 0;
	glob_t found;
#ifdef HERE
	sprintf(dir, "state");
#else
	sprintf(dir, "%s/state", getenv("HOME"));
#endif
#ifdef ONE
	FILE *f = fopen(dir, "r");
	if (f) fscanf(f, "%d", &day);
	fprintf(fopen(dir, "w"), "%d\n", ++day);
#else
	sprintf(path, "%s/restart.*", dir);
	if (glob(path, 0, 0, &found) == 0) fscanf(fopen(found.gl_pathv[found.gl_pathc - 1], "r"), "%d", &day);
	mkdir(dir, 0755), sprintf(path, "%s/restart.%d", dir, ++day);
	fprintf(fopen(path, "w"), "%d\n", day);
#endif
	printf("day %d\n", day);
}
END
ts program add m -- ./model 1 || { grep -q -e "--env HOME=" "$scratch/log" && ts program add m --env HOME="$PWD" -- ./model 1; } || unsure "program add failed"
twinstep sweep m '{1..2}' --as-args >"$scratch/mon.jobs" && ts submit "$scratch/mon.jobs" --batch mon --out "$scratch/mon" || unsure "mon failed"
twinstep sweep m '{1..2}' --as-args --after mon --take state >"$scratch/tue.jobs" || exit 2
ts submit "$scratch/tue.jobs" --batch tue --out "$scratch/tue" || { cat "$scratch/log"; echo "BUG: the second night is turned away"; exit 1; }
got=$(cat "$scratch"/tue/*1/stdout) want=$(./model 1 >/dev/null; ./model 1)
[ "$got" = "$want" ] || { echo "BUG: submit exited 0 with '$got', and at home the second night gives '$want'"; exit 1; }
echo "ok: $got"
