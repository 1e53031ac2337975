#!/usr/bin/env bash
# The lab's folder has a colleague's directory with the mode 711. Member 2 is told that a file in it is missing. CONTROL=1 makes that 755. It needs root, to be another user.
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
void show(const char *name) {
	char line[99] = "none\n";
	FILE *f = fopen(name, "r");
	if (f) fgets(line, sizeof line, f);
	fputs(line, stdout);
}
int main(int argc, char **argv) {
	show("shared/grid");
	if (argv[1][0] != '1') show("shared/volcano");
}
END
mkdir shared "$S/out" "$S/bin"; echo grid >shared/grid; echo pinatubo >shared/volcano; cp "$(command -v twinstep)" "$S/bin"
chmod 755 "$S" model; chmod 644 shared/*; chown 54321 . "$S/out" "$S/home"; chmod "$([ -z "${CONTROL:-}" ] && echo 711 || echo 755)" shared
as() { setpriv --reuid 54321 --regid 54321 --clear-groups env -i PATH="$S/bin:/usr/bin:/bin" HOME="$HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" "$@" </dev/null; }
if ! as timeout -s KILL 240 twinstep exec --out "$S/out/runs" -- ./model '{1..2}' >"$S/log" 2>&1; then
	grep -q 'shared' "$S/log" && grep -q 'asked for\|cannot list' "$S/log" && { echo "ok: it failed by name"; exit 0; }; unclear "exec failed"
fi
got=$(xargs <"$S/out/runs/2/stdout") want=$(as ./model 2 | xargs)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
