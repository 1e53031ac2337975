#!/usr/bin/env bash
# Tonight's members each go on from their own output of last night, and seed themselves from the clock. Some begin in the same second. CONTROL=1 also gives each a text, which is newer than all the outputs.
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
cc -O1 -x c -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char **argv) {
	int member = atoi(argv[1]), day = 0;
	FILE *restart = fopen("restart", "r");
	printf("%ld\n", (long)time(0));
	if (restart) fscanf(restart, "%d", &day);
	else if (member % 4 == 2) for (volatile long i = 0; i < 2000000000; i++) {} /* some take longer to spin up */
	fprintf(fopen("restart", "w"), "member %d, day %d\n", member, day + 1);
}
END
ts program add m -- ./model 1 || unclear "program add failed"
sleep 2
twinstep sweep m '{1..32}' --as-args >"$S/mon.jobs" && ts submit "$S/mon.jobs" --batch mon --out "$S/mon" || unclear "mon failed"
twinstep sweep m '{1..32}' --as-args --after mon --take restart >"$S/tue.jobs" || exit 2
[ -z "${CONTROL:-}" ] || sed -i 's/"files":\[/&{"name":"note","text":"x"},/' "$S/tue.jobs"
ts submit "$S/tue.jobs" --batch tue --out "$S/tue" || unclear "tue failed"
for night in mon tue; do
	seconds=$(cat "$S/$night"/*/stdout | sort -u | wc -l)
	[ "$seconds" = 32 ] || { echo "BUG: the 32 members of $night began in only $seconds different seconds, and submit exited 0"; exit 1; }
done
echo "ok: each member has its own second"
