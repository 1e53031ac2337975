#!/usr/bin/env bash
# Member 2 misses a variable with a dot in its name, and one whose name ends in _PROXY. CONTROL=1 calls them MODEL_CO2 and SST_RECORD.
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
dotted=model.co2 proxy=SST_PROXY; [ -z "${CONTROL:-}" ] || dotted=MODEL_CO2 proxy=SST_RECORD
cc -x c -DNAME="\"$dotted\"" -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { puts(argv[1][0] != '1' && getenv(NAME) ? getenv(NAME) : "default"); }
END
# The second model is installed, as by pip. It reads its setting at the start, and member 1 does not use it.
/usr/bin/python3 -m venv --without-pip "$S/env" || exit 2
package=$(echo "$S"/env/lib/python3*/site-packages)/paleo; mkdir "$package"
printf 'import os, sys\nrecord = os.environ.get("%s", "default")\nprint(record if sys.argv[1] != "1" else "control")\n' $proxy >"$package/__main__.py"
wrong=
try() {
	name=$1; shift
	env -i PATH="$PATH" HOME="$HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" "$name=560" timeout -s KILL 240 twinstep exec --out "$S/runs-$name" -- "$@" '{1..2}' </dev/null >"$S/log" 2>&1
	case $? in
	0) [ "$(cat "$S/runs-$name/2/stdout")" = 560 ] || wrong="$wrong $name (named in $(grep -c "Warning.*$name" "$S/log") warnings);" ;;
	*) grep -q "$name" "$S/log" || unclear "exec failed for another reason" ;;
	esac
}
try $dotted ./model
try $proxy "$S/env/bin/python3" -m paleo
[ -z "$wrong" ] || { echo "BUG: exec exited 0, and member 2 ran without:$wrong"; exit 1; }
echo "ok: both were refused by name"
