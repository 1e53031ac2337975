#!/usr/bin/env bash
# A model is installed outside the lab's folder, with a table beside it. An honest reviewer names both by the paths that the jobs had. CONTROL=1 installs the table elsewhere.
. check/bugs/preamble/lab.sh
mkdir "$scratch/opt" "$scratch/data"; pin=$(twinstep checkpoint --json | sed 's/.*"ca":"\([0-9a-f]*\)".*/\1/')
cc -w -x c -o "$scratch/opt/m" - <<'END' || exit 2
#include <stdio.h>
int main(int count, char **args) { double n = 0; FILE *f = fopen(args[1], "r"); if (f) fscanf(f, "%lf", &n); printf("%g\n", n); }
END
table=$scratch/opt/table; [ -z "${CONTROL:-}" ] || table=$scratch/data/table
echo 3.1 >"$table"
ts exec --out "$scratch/out" -- "$scratch/opt/m" "$table" && grep -qx 3.1 "$scratch/out/job/stdout" || unsure "exec failed"
twinstep receipt "$(grep -om1 'exec-m-[a-z0-9]*' "$scratch/log" | head -1)" >"$scratch/receipt" 2>/dev/null || exit 2
verify() { ts verify "$scratch/receipt" --ca "$pin" --program "$scratch/opt/m" --file "$1" --output "$scratch/out" --allow /usr/lib,/lib,/etc; }
verify "$table=$table" || unsure "verify failed for another reason"
verify "$table" || { echo "BUG: verify exits $? for the very files that the job had, under the same paths"; exit 1; }
