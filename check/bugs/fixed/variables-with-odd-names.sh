#!/usr/bin/env bash
# Member 2 misses a variable with a dot in its name, and one whose name ends in _PROXY. CONTROL=1 calls them MODEL_CO2 and SST_RECORD.
. check/bugs/preamble/lab.sh
dotted=model.co2 proxy=SST_PROXY; [ -z "${CONTROL:-}" ] || dotted=MODEL_CO2 proxy=SST_RECORD
cc -x c -DNAME="\"$dotted\"" -o model - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { puts(argv[1][0] != '1' && getenv(NAME) ? getenv(NAME) : "default"); }
END
# The second model is installed, as by pip. It reads its setting at the start, and member 1 does not use it.
/usr/bin/python3 -m venv --without-pip "$scratch/env" || exit 2
package=$(echo "$scratch"/env/lib/python3*/site-packages)/paleo; mkdir "$package"
printf 'import os, sys\nrecord = os.environ.get("%s", "default")\nprint(record if sys.argv[1] != "1" else "control")\n' $proxy >"$package/__main__.py"
wrong=
try() {
	name=$1; shift
	env -i PATH="$PATH" HOME="$HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" "$name=560" timeout -s KILL ${patience:-240} twinstep exec --out "$scratch/runs-$name" -- "$@" '{1..2}' </dev/null >"$scratch/log" 2>&1
	case $? in
	0) [ "$(cat "$scratch/runs-$name/2/stdout")" = 560 ] || wrong="$wrong $name (named in $(grep -c "Warning.*$name" "$scratch/log") warnings);" ;;
	*) grep -q "$name" "$scratch/log" || unsure "exec failed for another reason" ;;
	esac
}
try $dotted ./model
try $proxy "$scratch/env/bin/python3" -m paleo
[ -z "$wrong" ] || { echo "BUG: exec exited 0, and member 2 ran without:$wrong"; exit 1; }
echo "ok: both were refused by name"
