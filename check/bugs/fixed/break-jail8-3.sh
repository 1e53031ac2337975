#!/usr/bin/env bash
# Member 2 opens a directory that it has made in its home, writes ../beside from there, and does not find ~/beside. CONTROL=1 goes there with chdir.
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
cc -w -x c ${CONTROL:+-DBY_NAME} -o model - <<'END' || exit 2
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
	char work[999], beside[999];
	if (*argv[1] == '1') return 0;
	sprintf(work, "%s/work", getenv("HOME")), sprintf(beside, "%s/beside", getenv("HOME")), mkdir(work, 0755);
#ifdef BY_NAME
	chdir(work);
#else
	fchdir(open(work, O_RDONLY));
#endif
	creat("../beside", 0644), printf("%d\n", access(beside, F_OK));
}
END
ts exec --out "$S/runs" -- ./model '{1..2}' || unclear "exec failed"
got=$(cat "$S/runs/2/stdout") want=$(./model 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
