#!/usr/bin/env bash
# The lab's folder has a colleague's directory with the mode 711. Member 2 is told that a file in it is missing. CONTROL=1 makes that 755. It needs root, to be another user.
. check/bugs/preamble/lab.sh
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
mkdir shared "$scratch/out" "$scratch/bin"; echo grid >shared/grid; echo pinatubo >shared/volcano; cp "$(command -v twinstep)" "$scratch/bin"
chmod 755 "$scratch" model; chmod 644 shared/*; chown 54321 . "$scratch/out" "$scratch/home"; chmod "$([ -z "${CONTROL:-}" ] && echo 711 || echo 755)" shared
as() { setpriv --reuid 54321 --regid 54321 --clear-groups env -i PATH="$scratch/bin:/usr/bin:/bin" HOME="$HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" "$@" </dev/null; }
if ! as timeout -s KILL ${patience:-240} twinstep exec --out "$scratch/out/runs" -- ./model '{1..2}' >"$scratch/log" 2>&1; then
	grep -q 'shared' "$scratch/log" && grep -q 'asked for\|cannot list' "$scratch/log" && { echo "ok: it failed by name"; exit 0; }; unsure "exec failed"
fi
got=$(xargs <"$scratch/out/runs/2/stdout") want=$(as ./model 2 | xargs)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
