#!/usr/bin/env bash
# Member 3 leaves its result in /tmp, and member 2 needs another file. Both are cured, and nothing says that member 3's result is lost. CONTROL=1 has member 2 need nothing.
. check/bugs/preamble/lab.sh
cc -x c ${CONTROL:+-DCONTROL} -o model - <<'END' || exit 2
#include <stdio.h>
int main(int argc, char **argv) {
#ifndef CONTROL
	if (argv[1][0] == '2') fgetc(fopen("volcano", "r"));
#endif
	fprintf(fopen(argv[1][0] == '3' ? "/tmp/twinstep-extreme-event.txt" : "result.txt", "w"), "member %s\n", argv[1]);
}
END
echo x >volcano
ts exec --out "$scratch/runs" -- ./model '{1..3}'; status=$?
[ -f "$scratch/runs/1/result.txt" ] || unsure "exec failed"
[ $status = 0 ] || { grep -q 'would be lost: .*extreme-event' "$scratch/log" || unsure "exec failed for another reason"; fine "it was refused by name"; }
grep -q 'extreme-event.*\|leaves files in /tmp' <(grep Warning "$scratch/log") && { echo "ok: it warned"; exit 0; }
echo "BUG: exec exited 0 with no warning, and member 3 has only: $(ls "$scratch/runs/3" | xargs)"; exit 1
