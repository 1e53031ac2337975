#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
echo '#include <poll.h>
#include <stdio.h>
int main(int c, char **v) { struct pollfd f = {3, POLLIN}; if (*v[1] == 50) poll(&f, 1, 0); puts(f.revents & POLLIN ? "has input" : "defaults"); }' >m.c
cc -w -o m m.c || exit 2; [ -n "${CONTROL:-}" ] || exec 3<m.c
timeout -s KILL ${patience:-120} twinstep exec --out $scratch/r -- ./m '{1..2}' </dev/null >$scratch/log 2>&1 || { grep -q 'descriptor 3' $scratch/log || exit 2; echo "ok: it failed by name"; exit 0; }
[ "$(cat $scratch/r/2/stdout)" = "$(./m 2)" ] || { echo "BUG: poll told member 2 that descriptor 3 is closed"; exit 1; }
echo "ok: as at home"
