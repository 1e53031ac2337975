#!/usr/bin/env bash
# A model is installed outside the lab's folder. The lab moves the table beside it into the job's folder, where the model does not look. CONTROL=1 leaves a copy in its place.
. check/bugs/preamble/lab.sh
mkdir "$scratch/opt"; pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/')
cc -w -x c -o "$scratch/opt/m" - <<'END' || exit 2
#include <stdio.h>
int main(int count, char **args) { double n = 0; FILE *f = fopen(args[1], "r"); if (f) fscanf(f, "%lf", &n); printf("%g\n", n); }
END
table=$scratch/opt/table; echo 3.1 >table; [ -z "${CONTROL:-}" ] || cp table "$table"
ts exec --out "$scratch/out" --include table -- "$scratch/opt/m" "$table" || unsure "exec failed"
twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$scratch/log" | head -1)" >"$scratch/receipt" 2>/dev/null || exit 2
mv table "$table"
ts verify "$scratch/receipt" --ca "$pin" --program "$scratch/opt/m" --file "$table" --output "$scratch/out" --allow /usr/lib,/lib,/etc
case $?,$(cat "$scratch/out/job/stdout") in
0,0) echo "BUG: verify exits 0 for the output 0, where the checked files give 3.1"; exit 1 ;;
*,3.1 | 2,0) ;;
*) unsure "verify failed for another reason" ;;
esac
