#!/usr/bin/env bash
# A batch file has null among its args, a file with the name '.', and an item with two names. Each is accepted, and runs on something else. CONTROL=1 writes them rightly.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up || exit 2
unset TWINSTEP_TOKEN; S=$(mktemp -d); trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$S"' EXIT
mkdir "$S/lab" "$S/home"; export HOME=$S/home XDG_STATE_HOME=$S/state; cd "$S/lab" || exit 2
twinstep init "$S/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$S/keys/node-1.conf" --data "$S/node" 2>"$S/node.log" &
TWINSTEP_TOKEN=$(cat "$S/keys/admin.token"); export TWINSTEP_TOKEN
for owner in a b; do
	token=$(twinstep owner add $owner --slots 2 2>/dev/null) || exit 2
	TWINSTEP_TOKEN=$token twinstep worker --name $owner --data "$S/$owner" --slots 2 2>"$S/$owner.log" &
done
ts() { env -i PATH="$PATH" HOME="$HOME" XDG_STATE_HOME="$XDG_STATE_HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" timeout -s KILL 240 twinstep "$@" </dev/null >"$S/log" 2>&1; }
unclear() { cat "$S/log"; echo "cannot tell: $*"; exit 2; }
cc -x c -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { printf("co2=%g %s\n", atof(argv[1]), fopen("params", "r") ? "params" : "defaults"); }
END
ts program add m -- ./model 280 || unclear "program add failed"
echo x >"$S/params"; wrong=
try() { # a batch, the good fields, and the bad ones
	fields=$3; [ -z "${CONTROL:-}" ] || fields=$2
	echo "{\"name\": \"j\", \"program\": \"m\", $fields}" >"$S/jobs"
	ts submit "$S/jobs" --batch "$1" --out "$S/$1"
	case $? in
	0) [ "$(cat "$S/$1/j/stdout")" = "co2=560 params" ] || wrong="$wrong $1: $(cat "$S/$1/j/stdout");" ;;
	2) [ -z "${CONTROL:-}" ] || unclear "a good line was refused" ;;
	*) unclear "submit failed" ;;
	esac
}
good='"args": ["560"], "files": ["params"]'
try null "$good" '"args": [null], "files": ["params"]'
try dot "$good" '"args": ["560"], "files": [{"name": ".", "path": "params"}]'
try twice "$good" '"args": ["560"], "files": [{"name": "params", "text": "x", "name": "other", "text": "y"}]'
[ -z "$wrong" ] || { echo "BUG: accepted:$wrong"; exit 1; }
echo "ok: each was refused, or ran as written"
