#!/usr/bin/env bash
# The trial of program add is given data/restart, which it does not open. Every job is then told that the lab's data/obs is missing. CONTROL=1 leaves that --file out.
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
int main(int argc, char **argv) { /* with an argument, it assimilates observations if there are any */
	char line[99] = "no observations\n";
	FILE *f = argc > 1 ? fopen("data/obs", "r") : NULL;
	if (f) fgets(line, sizeof line, f);
	fputs(line, stdout);
}
END
mkdir data; echo "281.5 K" >data/obs; echo old >"$S/restart"
given=(--file "data/restart=$S/restart"); [ -z "${CONTROL:-}" ] || given=()
ts program add m "${given[@]}" -- ./model || unclear "program add failed"
echo '{"name": "j", "program": "m", "args": ["assimilate"], "files": [{"name": "data/restart", "text": "new"}]}' >"$S/jobs"
if ts submit "$S/jobs" --batch mon --out "$S/out"; then
	[ "$(cat "$S/out/j/stdout")" != "$(./model assimilate)" ] || { echo "ok: as at home"; exit 0; }
	echo "BUG: accepted with '$(cat "$S/out/j/stdout")', and at home it gives '$(./model assimilate)'"; exit 1
fi
ts results mon; grep -q 'data/obs' "$S/log" || { ts results mon --json; grep -q 'data/obs' "$S/log"; } || unclear "it failed for another reason"
echo "ok: the job failed by name"
