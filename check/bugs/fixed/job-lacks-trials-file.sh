#!/usr/bin/env bash
# The trial of program add is given input/params, and a job that lacks it runs on the model's defaults. CONTROL=1 gives the trial a file called params.
. check/bugs/preamble/lab.sh
cc -x c -o model - <<'END' || exit 2
#include <stdio.h>
int main(int argc, char **argv) {
	char line[99] = "defaults\n";
	FILE *f = fopen(argv[1], "r");
	if (f) fgets(line, sizeof line, f);
	fputs(line, stdout);
}
END
mkdir "$scratch/case"; echo "co2=560" >"$scratch/case/params"
name=input/params whole=input; [ -z "${CONTROL:-}" ] || name=params whole=.
# One trial is given the file, and one its directory. The second job brings another file of that directory.
ts program add file --file "$name=$scratch/case/params" -- ./model $name || unsure "program add failed"
ts program add folder --file "$whole=$scratch/case" -- ./model $name || unsure "program add failed"
cat >"$scratch/jobs" <<END
{"name": "file", "program": "file", "args": ["$name"]}
{"name": "folder", "program": "folder", "args": ["$name"], "files": [{"name": "input/seed", "text": "7"}]}
END
mkdir "$scratch/out"; ts submit "$scratch/jobs" --batch mon --out "$scratch/out" || [ $? = 3 ] || unsure "submit failed"
wrong=$(cd "$scratch/out" && grep -lx defaults ./*/stdout 2>/dev/null | xargs)
[ -z "$wrong" ] || { echo "BUG: accepted on the model's defaults: $wrong"; exit 1; }
ts results mon --json; [ "$(grep -c 'its trial never did\|params' "$scratch/log")" = 2 ] || unsure "they failed for another reason"
echo "ok: both jobs failed by name"
