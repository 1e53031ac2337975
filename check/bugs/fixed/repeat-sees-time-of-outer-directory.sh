#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
twinstep init "$scratch/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$scratch/keys/node-1.conf" --data "$scratch/node" 2>"$scratch/node.log" &
export TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token")
worker() { local t; t=$(twinstep owner add "$1" --slots 2 2>/dev/null) || exit 2; twinstep worker --token "$t" --name "$1" --slots 2 --nice 0 --data "$scratch/$1" "${@:2}" >"$scratch/$1.out" 2>"$scratch/$1.log" & }
worker a; worker b
# Only the second member asks for the time of a directory outside the folder. The lab touches that, and repeats its `exec`. CONTROL=1: both ask.
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
int main(int n, char **arg) { struct stat s = {0}; getc(fopen("../obs/a", "r")); if (*arg[1] == '2' || n > 2) stat("../obs", &s); printf("%ld\n", s.st_mtime); }
P
cc -w -o m m.c || exit 2
mkdir ../obs; touch ../obs/a; touch -d '2 hours ago' ../obs
go() { timeout -s KILL ${patience:-120} twinstep exec --out "$scratch/out" -- ./m '{1..2}' ${CONTROL:+both} </dev/null >"$scratch/log" 2>&1 || { cat "$scratch/log"; exit 2; }; }
go; touch -d '1 hour ago' ../obs; go
said=$(cat "$scratch/out/2/stdout"); [ "$said" = "$(./m 2)" ] && exit 0
echo "BUG: the repeat exits 0 with \"$said\", where the model says \"$(./m 2)\""; exit 1
