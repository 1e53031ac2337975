#!/usr/bin/env bash
# A model is installed outside the lab's folder, with a table beside it. An honest reviewer names both by the paths that the jobs had. CONTROL=1 installs the table elsewhere.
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
mkdir "$S/opt" "$S/data"; pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/')
cc -w -x c -o "$S/opt/m" - <<'END' || exit 2
#include <stdio.h>
int main(int count, char **args) { double n = 0; FILE *f = fopen(args[1], "r"); if (f) fscanf(f, "%lf", &n); printf("%g\n", n); }
END
table=$S/opt/table; [ -z "${CONTROL:-}" ] || table=$S/data/table
echo 3.1 >"$table"
ts exec --out "$S/out" -- "$S/opt/m" "$table" && grep -qx 3.1 "$S/out/job/stdout" || unclear "exec failed"
twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$S/log" | head -1)" >"$S/receipt" 2>/dev/null || exit 2
verify() { ts verify "$S/receipt" --ca "$pin" --program "$S/opt/m" --file "$1" --output "$S/out" --allow /usr/lib,/lib,/etc; }
verify "$table=$table" || unclear "verify failed for another reason"
verify "$table" || { echo "BUG: verify exits $? for the very files that the job had, under the same paths"; exit 1; }
