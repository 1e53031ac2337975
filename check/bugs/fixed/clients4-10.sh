#!/usr/bin/env bash
# Member 3 leaves its result in /tmp, and member 2 needs another file. Both are cured, and nothing says that member 3's result is lost. CONTROL=1 has member 2 need nothing.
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
cc -x c ${CONTROL:+-DCONTROL} -o model - <<'END' || exit 2
#include <stdio.h>
int main(int argc, char **argv) {
#ifndef CONTROL
	if (argv[1][0] == '2') fgetc(fopen("volcano", "r"));
#endif
	fprintf(fopen(argv[1][0] == '3' ? "/tmp/twinstep-extreme-event.txt" : "result.txt", "w"), "member %s\n", argv[1]);
}
END
echo x >volcano
ts exec --out "$S/runs" -- ./model '{1..3}'; status=$?
[ -f "$S/runs/1/result.txt" ] || unclear "exec failed"
[ $status = 0 ] || { echo "ok: exec exited $status"; exit 0; }
grep -q 'extreme-event.*\|leaves files in /tmp' <(grep Warning "$S/log") && { echo "ok: it warned"; exit 0; }
echo "BUG: exec exited 0 with no warning, and member 3 has only: $(ls "$S/runs/3" | xargs)"; exit 1
