#!/usr/bin/env bash
# Member 2's wind_2 is a link that leads out of the folder, and its job finds a plain file. CONTROL=1 has the link lead into the folder.
. check/bugs/preamble/common.sh
mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2
target=../archived
[ -z "${CONTROL:-}" ] || target=archived
echo one >wind_1
echo two >$target
ln -s $target wind_2
cc -x c -o model - <<'END' || exit 2
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char **argv) {
	char name[99];
	struct stat s;
	sprintf(name, "wind_%s", argv[1]);
	if (lstat(name, &s) || fgetc(fopen(name, "r")) < 0)
		return 1;
	puts(S_ISLNK(s.st_mode) ? "link" : "file");
}
END
run() { env -i HOME="$scratch/home" PATH="$PATH" timeout -s KILL ${patience:-120} twinstep exec --jail-only --out "$scratch/runs" "$@" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
run || { grep -q 'No file is sent on a guess' "$scratch/log" && [ ! -e "$scratch/runs" ] && run --include 'wind_{1..2}'; } || exit 2
grep -qx link "$scratch/runs/2/stdout" || { echo "BUG: member 2 found a plain file"; exit 1; }
echo "ok: member 2 found a link"
