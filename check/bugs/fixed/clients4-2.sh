#!/usr/bin/env bash
# The trial of program add is given input/params, and a job that lacks it runs on the model's defaults. CONTROL=1 gives the trial a file called params.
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
int main(int argc, char **argv) {
	char line[99] = "defaults\n";
	FILE *f = fopen(argv[1], "r");
	if (f) fgets(line, sizeof line, f);
	fputs(line, stdout);
}
END
mkdir "$S/case"; echo "co2=560" >"$S/case/params"
name=input/params whole=input; [ -z "${CONTROL:-}" ] || name=params whole=.
# One trial is given the file, and one its directory. The second job brings another file of that directory.
ts program add file --file "$name=$S/case/params" -- ./model $name || unclear "program add failed"
ts program add folder --file "$whole=$S/case" -- ./model $name || unclear "program add failed"
cat >"$S/jobs" <<END
{"name": "file", "program": "file", "args": ["$name"]}
{"name": "folder", "program": "folder", "args": ["$name"], "files": [{"name": "input/seed", "text": "7"}]}
END
ts submit "$S/jobs" --batch mon --out "$S/out"; [ $? = 0 ] || [ -d "$S/out" ] || unclear "submit failed"
wrong=$(cd "$S/out" && grep -lx defaults ./*/stdout 2>/dev/null | xargs)
[ -z "$wrong" ] || { echo "BUG: accepted on the model's defaults: $wrong"; exit 1; }
ts results mon --json; [ "$(grep -c 'its trial never did\|params' "$S/log")" = 2 ] || unclear "they failed for another reason"
echo "ok: both jobs failed by name"
