#!/usr/bin/env bash
# Member 2 finds its data beside its executable, with realpath("/proc/self/exe"). The jail says that there is no such path. CONTROL=1 uses readlink.
. check/bugs/preamble/lab.sh
mkdir -p "$scratch/opt"; echo "co2=560" >"$scratch/opt/scenario"
cc -x c ${CONTROL:+-DSELF} -o "$scratch/opt/model" - <<'END' || exit 2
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
if ! ts exec --out "$scratch/runs" -- "$scratch/opt/model" '{1..2}'; then
	grep -q '/proc/' "$scratch/log" && { echo "ok: it failed by name"; exit 0; }; unsure "exec failed"
fi
got=$(cat "$scratch/runs/2/stdout") want=$("$scratch/opt/model" 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
