#!/usr/bin/env bash
# Member 2 finds its data beside its executable, by way of /proc/PID/exe. The jail says that there is no such link. CONTROL=1 uses /proc/self/exe.
. check/bugs/preamble/lab.sh
mkdir -p "$scratch/opt"; echo "co2=560" >"$scratch/opt/scenario"
cc -x c ${CONTROL:+-DSELF} -o "$scratch/opt/model" - <<'END' || exit 2
#include <libgen.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
	char link[99], exe[999] = "", path[1100], line[99] = "defaults\n";
	if (argv[1][0] != '1') { /* member 1 is the control run */
#ifdef SELF
		strcpy(link, "/proc/self/exe");
#else
		sprintf(link, "/proc/%d/exe", getpid());
#endif
		readlink(link, exe, sizeof exe - 1);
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
