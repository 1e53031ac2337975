#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
twinstep init "$scratch/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$scratch/keys/node-1.conf" --data "$scratch/node" 2>"$scratch/node.log" &
export TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token")
worker() { local t; t=$(twinstep owner add "$1" --slots 2 2>/dev/null) || exit 2; twinstep worker --token "$t" --name "$1" --slots 2 --nice 0 --data "$scratch/$1" "${@:2}" >"$scratch/$1.out" 2>"$scratch/$1.log" & }
worker a; worker b
# A model rebuilds its table if a directory is newer. The lab touches that, and repeats its `exec`. CONTROL=1: with a new --out.
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
int main(void) { struct stat a, b; stat("obs", &a), stat("table", &b), puts(a.st_mtime > b.st_mtime ? "rebuild" : "cache"); }
P
cc -w -o m m.c || exit 2
mkdir obs; touch obs/a; touch -d '2 hours ago' obs; touch -d '1 hour ago' table
go() { timeout -s KILL ${patience:-120} twinstep exec --out "$1" -- ./m </dev/null >"$scratch/log" 2>&1 || { cat "$scratch/log"; exit 2; }; }
go "$scratch/out"; touch obs; go "$scratch/out${CONTROL:-}"
said=$(cat "$scratch/out${CONTROL:-}/job/stdout"); [ "$said" = "$(./m)" ] && exit 0
echo "BUG: the repeat exits 0 with \"$said\", where the model says \"$(./m)\""; exit 1
