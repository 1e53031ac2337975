#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
twinstep init "$scratch/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$scratch/keys/node-1.conf" --data "$scratch/node" 2>"$scratch/node.log" &
TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token"); export TWINSTEP_TOKEN
worker() { local t; t=$(twinstep owner add "$1" --slots 2 2>/dev/null) || exit 2; twinstep worker --token "$t" --name "$1" --slots 2 --nice 0 --data "$scratch/$1" "${@:2}" >"$scratch/$1.out" 2>"$scratch/$1.log" & }
# The published files give 3.1. The lab gets another number with a copy or a mode. CONTROL=1: with a file of its own.
worker a; worker b
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
double number(char *name, double otherwise) { FILE *f = fopen(name, "r"); if (f) fscanf(f, "%lf", &otherwise); return otherwise; }
int main(void) {
	struct stat s;
	stat("feedback.txt", &s);
	printf("%g\n", number("forcing.txt", 0) * number("tuning.txt", 1) + number("feedback.txt", 0) + (s.st_mode & 1));
}
P
cc -w -o m m.c || exit 2
publish() { rm -f ./*.txt; echo 3 >forcing.txt; echo 0.1 >feedback.txt; }
pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/'); bad=0
try() { # NAME TRICK...
	publish; "${@:2}"
	timeout -s KILL ${patience:-120} twinstep exec --out "$scratch/$1" -- ./m </dev/null >"$scratch/log" 2>&1 || { cat "$scratch/log"; exit 2; }
	publish; [ "$(./m)" = 3.1 ] && [ "$(cat "$scratch/$1/job/stdout")" != 3.1 ] || exit 2
	twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$scratch/log" | head -1)" >"$scratch/receipt" 2>/dev/null || exit 2
	if twinstep verify "$scratch/receipt" --ca "$pin" --program ./m --file forcing.txt --file feedback.txt --output "$scratch/$1" --allow /usr/lib,/lib,/etc >/dev/null 2>&1; then
		bad=1; echo "BUG: $1: verify exits 0 for the output $(cat "$scratch/$1/job/stdout"), where the checked files give 3.1"
	fi
}
if [ -n "${CONTROL:-}" ]; then try plain sh -c 'echo 0.4 >tuning.txt'; exit $bad; fi
try copy cp feedback.txt tuning.txt
try mode chmod +x feedback.txt
exit $bad
