#!/usr/bin/env bash
# Every member reads grid_1, a name that it puts together as it runs. A guess at the second member's files sends grid_2, which nobody has named or read. CONTROL=1 reads a file with no number.
. check/bugs/preamble/common.sh
mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2
grid=grid_1
[ -z "${CONTROL:-}" ] || grid=grid
echo shared >$grid
echo private >grid_2
printf '#include <stdio.h>\nint main(void) { volatile char first = 103; char name[] = "?%s"; *name = first; return putchar(fgetc(fopen(name, "r"))) < 0; }\n' ${grid#g} | cc -x c -o model - || exit 2
run() { env -i HOME="$scratch/home" PATH="$PATH" timeout -s KILL ${patience:-120} twinstep exec --jail-only --out "$scratch/runs" "$@" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
run || { grep -q 'No file is sent on a guess' "$scratch/log" && [ ! -e "$scratch/runs" ] && run --include grid_1; } || exit 2
! grep grid_2 "$scratch/log" || { echo "BUG: grid_2 was sent"; exit 1; }
echo "ok: grid_2 stayed at home"
