#!/usr/bin/env bash
# A model keeps its restart files in ~/state, and is given last night's. It silently starts cold. CONTROL=1 keeps them in ./state.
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
cc -w -x c ${CONTROL:+-DHERE} ${FILE:+-DONE} -o model - <<'END' || exit 2
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
int main(int argc, char **argv) {
	char dir[999], path[1100];
	int day = 0;
	glob_t found;
#ifdef HERE
	sprintf(dir, "state");
#else
	sprintf(dir, "%s/state", getenv("HOME"));
#endif
#ifdef ONE
	FILE *f = fopen(dir, "r");
	if (f) fscanf(f, "%d", &day);
	fprintf(fopen(dir, "w"), "%d\n", ++day);
#else
	sprintf(path, "%s/restart.*", dir);
	if (glob(path, 0, 0, &found) == 0) fscanf(fopen(found.gl_pathv[found.gl_pathc - 1], "r"), "%d", &day);
	mkdir(dir, 0755), sprintf(path, "%s/restart.%d", dir, ++day);
	fprintf(fopen(path, "w"), "%d\n", day);
#endif
	printf("day %d\n", day);
}
END
ts program add m -- ./model 1 || unclear "program add failed"
twinstep sweep m '{1..2}' --as-args >"$S/mon.jobs" && ts submit "$S/mon.jobs" --batch mon --out "$S/mon" || unclear "mon failed"
twinstep sweep m '{1..2}' --as-args --after mon --take state >"$S/tue.jobs" || exit 2
ts submit "$S/tue.jobs" --batch tue --out "$S/tue" || { cat "$S/log"; echo "BUG: the second night is turned away"; exit 1; }
got=$(cat "$S"/tue/*1/stdout) want=$(./model 1 >/dev/null; ./model 1)
[ "$got" = "$want" ] || { echo "BUG: submit exited 0 with '$got', and at home the second night gives '$want'"; exit 1; }
echo "ok: $got"
