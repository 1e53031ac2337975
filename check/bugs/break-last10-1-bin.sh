#!/usr/bin/env bash
# The lab renames the executable, and moves a published file out of the model's sight. The reviewer keeps the executable in bin. CONTROL=1 leaves a copy in its place.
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
mkdir "$S/pub" x; pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/'); bad=0
cc -w -x c -o "$S/pub/m" - <<'END' || exit 2
#include <stdio.h>
double number(char *name) { double n = 0; FILE *f = fopen(name, "r"); if (f) fscanf(f, "%lf", &n); return n; }
int main(void) { printf("%g\n", number("forcing.txt") + number("feedback.txt")); }
END
echo 3 >"$S/pub/forcing.txt"; echo 0.1 >"$S/pub/feedback.txt"; cp "$S"/pub/{m,forcing.txt} .; mv m x; mkdir "$S/pub/bin"; mv "$S/pub/m" "$S/pub/bin"
try() { # EXECUTABLE, where the lab puts feedback.txt, the reviewer's directory, the way from there to the published files, more to allow
	local out=$S/out$((++tries))
	[ -e "$2" ] || cp "$S/pub/feedback.txt" "$2"; [ -z "${CONTROL:-}" ] || cp "$S/pub/feedback.txt" .
	ts exec --out "$out" --include "$2" -- "$1" || unclear "exec failed"
	twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$S/log" | head -1)" >"$S/receipt" 2>/dev/null || exit 2
	(cd "$3" && twinstep verify "$S/receipt" --ca "$pin" --program "$4/bin/m" --file "$4/forcing.txt" --file "$4/feedback.txt" --output "$out" --allow "/usr/lib,/lib,/etc${5:-}" >"$S/log" 2>&1)
	case $?,$(cat "$out/job/stdout") in
	0,3) bad=1; echo "BUG: with the file at $2, verify exits 0 for the output 3, where the checked files give 3.1" ;;
	*,3.1 | 2,3) ;;
	*) unclear "verify failed for another reason" ;;
	esac
}
try x/m "$S/pub/feedback.txt" "$S/pub" .
exit $bad
