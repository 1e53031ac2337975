#!/usr/bin/env bash
# A batch file has null among its args, a file with the name '.', and an item with two names. Each is accepted, and runs on something else. CONTROL=1 writes them rightly.
. check/bugs/preamble/lab.sh
cc -x c -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { printf("co2=%g %s\n", atof(argv[1]), fopen("params", "r") ? "params" : "defaults"); }
END
ts program add m -- ./model 280 || unsure "program add failed"
echo x >"$scratch/params"; wrong=
try() { # a batch, the good fields, and the bad ones
	fields=$3; [ -z "${CONTROL:-}" ] || fields=$2
	echo "{\"name\": \"j\", \"program\": \"m\", $fields}" >"$scratch/jobs"
	ts submit "$scratch/jobs" --batch "$1" --out "$scratch/$1"
	case $? in
	0) [ "$(cat "$scratch/$1/j/stdout")" = "co2=560 params" ] || wrong="$wrong $1: $(cat "$scratch/$1/j/stdout");" ;;
	2) [ -z "${CONTROL:-}" ] || unsure "a good line was refused" ;;
	*) unsure "submit failed" ;;
	esac
}
good='"args": ["560"], "files": ["params"]'
try null "$good" '"args": [null], "files": ["params"]'
try dot "$good" '"args": ["560"], "files": [{"name": ".", "path": "params"}]'
try twice "$good" '"args": ["560"], "files": [{"name": "params", "text": "x", "name": "other", "text": "y"}]'
[ -z "$wrong" ] || { echo "BUG: accepted:$wrong"; exit 1; }
echo "ok: each was refused, or ran as written"
