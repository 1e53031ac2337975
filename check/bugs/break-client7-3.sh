#!/usr/bin/env bash
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up || exit 2
unset TWINSTEP_TOKEN; S=$(mktemp -d); trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$S"' EXIT
mkdir "$S/lab" "$S/home"; export HOME=$S/home XDG_STATE_HOME=$S/state; cd "$S/lab" || exit 2
twinstep init "$S/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$S/keys/node-1.conf" --data "$S/node" 2>"$S/node.log" &
export TWINSTEP_TOKEN=$(cat "$S/keys/admin.token")
worker() { local t; t=$(twinstep owner add "$1" --slots 2 2>/dev/null) || exit 2; twinstep worker --token "$t" --name "$1" --slots 2 --data "$S/$1" "${@:2}" >"$S/$1.out" 2>"$S/$1.log" & }
worker a; worker b
# Only the second member asks for the time of a directory outside the folder. The lab touches that, and repeats its `exec`. CONTROL=1: both ask.
cat >m.c <<'P'
#include <stdio.h>
#include <sys/stat.h>
int main(int n, char **arg) { struct stat s = {0}; getc(fopen("../obs/a", "r")); if (*arg[1] == '2' || n > 2) stat("../obs", &s); printf("%ld\n", s.st_mtime); }
P
cc -w -o m m.c || exit 2
mkdir ../obs; touch ../obs/a; touch -d '2 hours ago' ../obs
go() { timeout -s KILL 120 twinstep exec --out "$S/out" -- ./m '{1..2}' ${CONTROL:+both} </dev/null >"$S/log" 2>&1 || { cat "$S/log"; exit 2; }; }
go; touch -d '1 hour ago' ../obs; go
said=$(cat "$S/out/2/stdout"); [ "$said" = "$(./m 2)" ] && exit 0
echo "BUG: the repeat exits 0 with \"$said\", where the model says \"$(./m 2)\""; exit 1
