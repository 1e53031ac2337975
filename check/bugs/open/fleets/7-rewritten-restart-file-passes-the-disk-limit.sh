#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# A model writes its restart file of 16 MiB anew at each of 170 steps; with CONTROL=1, only at the last. Its worker has --disk 1GB. This takes 1.5 GB of disk.
cluster
cc -O1 -static -o model -xc - <<'END' || unsure "no C compiler"
#include <stdio.h>
#include <stdlib.h>
unsigned long field[2 << 20], x = 1;
__attribute__((noinline)) void advance(int save) {
	for (long k = 0; k < 2 << 20; k++) field[k] = x = x * 6364136223846793005 + (x >> 33) + 1;
	if (save) { FILE *f = fopen("restart", "w"); fwrite(field, 1, sizeof field, f); fclose(f); }
}
int main(int count, char **arg) { for (int left = count > 1 ? 169 : 2; left >= 0; left--) advance(count < 2 || left % atoi(arg[1]) == 0); }
END
add_model m --memory-mib 200 --disk-mib 20
machine ada w --disk 1GB; owner bob 1
send mon < <(job a m "$([ -n "${CONTROL:-}" ] && echo 170 || echo 1)")
ran() { jq -e '.kept == 1' ada-w/status.json >/dev/null; }
within 200 ran || unsure "the run did not end: $(ts status; tail -3 ada-w.log)"
used=$(du -sB1000000 ada-w | cut -f1)
[ "$used" -le 1000 ] && good "it uses $used MB"
bad "one run that ended well has left $used MB in the directory of a worker with --disk 1GB"
