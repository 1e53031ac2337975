#!/usr/bin/env bash
# Member 2 opens a directory that it has made in its home, writes ../beside from there, and does not find ~/beside. CONTROL=1 goes there with chdir.
. check/bugs/preamble/lab.sh
cc -w -x c ${CONTROL:+-DBY_NAME} -o model - <<'END' || exit 2
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
	char work[999], beside[999];
	if (*argv[1] == '1') return 0;
	sprintf(work, "%s/work", getenv("HOME")), sprintf(beside, "%s/beside", getenv("HOME")), mkdir(work, 0755);
#ifdef BY_NAME
	chdir(work);
#else
	fchdir(open(work, O_RDONLY));
#endif
	creat("../beside", 0644), printf("%d\n", access(beside, F_OK));
}
END
ts exec --env HOME="$PWD" --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout") want=$(./model 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
