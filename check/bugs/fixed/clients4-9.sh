#!/usr/bin/env bash
# Members seed themselves from the real time that times() returns, and all get the same. CONTROL=1 uses CLOCK_MONOTONIC, which is the same clock at home.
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
#include <stdlib.h>
#include <sys/times.h>
#include <time.h>
int main(int argc, char **argv) {
#ifdef CONTROL
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now), srand(now.tv_sec * 100 + now.tv_nsec / 10000000);
#else
	struct tms used;
	srand(times(&used));
#endif
	printf("member %s draws %d\n", argv[1], rand());
}
END
ts exec --out "$S/runs" -- ./model '{1..4}' || unclear "exec failed"
kinds=$(cut -d' ' -f4 "$S"/runs/*/stdout | sort -u | wc -l)
[ "$kinds" = 4 ] || { echo "BUG: exec exited 0, and 4 members drew $kinds different number(s); warnings of like outputs: $(grep -c 'same output' "$S/log")"; exit 1; }
echo "ok: each member has its own number"
