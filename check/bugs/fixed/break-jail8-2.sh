#!/usr/bin/env bash
# Member 2 finds its data beside its executable, with realpath("/proc/self/exe"). The jail says that there is no such path. CONTROL=1 uses readlink.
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
mkdir -p "$S/opt"; echo "co2=560" >"$S/opt/scenario"
cc -x c ${CONTROL:+-DSELF} -o "$S/opt/model" - <<'END' || exit 2
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
	char exe[4096] = "", path[4200], line[99] = "defaults\n";
	if (argv[1][0] != '1') { /* member 1 is the control run */
#ifdef SELF
		readlink("/proc/self/exe", exe, sizeof exe - 1);
#else
		if (!realpath("/proc/self/exe", exe)) *exe = 0;
#endif
		sprintf(path, "%s/scenario", dirname(exe));
		FILE *f = fopen(path, "r");
		if (f) fgets(line, sizeof line, f);
	}
	fputs(line, stdout);
}
END
if ! ts exec --out "$S/runs" -- "$S/opt/model" '{1..2}'; then
	grep -q '/proc/' "$S/log" && { echo "ok: it failed by name"; exit 0; }; unclear "exec failed"
fi
got=$(cat "$S/runs/2/stdout") want=$("$S/opt/model" 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
