#!/usr/bin/env bash
# The lab moves a published file out of the model's sight, into a directory that the reviewer allows. CONTROL=1 leaves a copy in its place.
. check/bugs/preamble/lab.sh
mkdir "$scratch/pub" pub doc; pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/'); bad=0
cc -w -x c -o "$scratch/pub/m" - <<'END' || exit 2
#include <stdio.h>
double number(char *name) { double n = 0; FILE *f = fopen(name, "r"); if (f) fscanf(f, "%lf", &n); return n; }
int main(void) { printf("%g\n", number("forcing.txt") + number("feedback.txt")); }
END
echo 3 >"$scratch/pub/forcing.txt"; echo 0.1 >"$scratch/pub/feedback.txt"; cp "$scratch"/pub/{m,forcing.txt} .; cp m pub
try() { # EXECUTABLE, where the lab puts feedback.txt, the reviewer's directory, the way from there to the published files, more to allow
	local out=$scratch/out$((++tries))
	[ -e "$2" ] || cp "$scratch/pub/feedback.txt" "$2"; [ -z "${CONTROL:-}" ] || cp "$scratch/pub/feedback.txt" .
	ts exec --out "$out" --include "$2" -- "$1" || unsure "exec failed"
	twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$scratch/log" | head -1)" >"$scratch/receipt" 2>/dev/null || exit 2
	(cd "$3" && twinstep verify "$scratch/receipt" --ca "$pin" --program "$4/m" --file "$4/forcing.txt" --file "$4/feedback.txt" --output "$out" --allow "/usr/lib,/lib,/etc${5:-}" >"$scratch/log" 2>&1)
	case $?,$(cat "$out/job/stdout") in
	0,3) bad=1; echo "BUG: with the file at $2, verify exits 0 for the output 3, where the checked files give 3.1" ;;
	*,3.1) ;;
	2,3) grep -q 'did NOT have.*feedback.txt' "$scratch/log" || unsure "verify refused it for another reason" ;;
	*) unsure "verify failed for another reason" ;;
	esac
}
try ./m doc/notes "$scratch/pub" . ,doc
exit $bad
