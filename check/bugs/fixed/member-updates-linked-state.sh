#!/usr/bin/env bash
# state_1 is a plain file, and state_2 a link out of the folder. Each member updates its own at its end, which the trial does not reach. CONTROL=1: state_2 is a plain file.
. check/bugs/preamble/lab.sh
cat >m.c <<'C'
#include <stdio.h>
int main(int count, char **arg) {
  char name[99]; int v = 0;
  sprintf(name, "state_%s", arg[1]);
  FILE *f = fopen(name, "r"); fscanf(f, "%d", &v); fclose(f);
  for (volatile long i = 0; i < 3000000000; i++);
  fprintf(fopen(name, "w"), "%d\n", v + 1);
}
C
cc -w -o m m.c || exit 2
mkdir ../archive; echo 10 >state_1; echo 20 >../archive/s2
if [ -n "${CONTROL:-}" ]; then cp ../archive/s2 state_2; else ln -s ../archive/s2 state_2; fi
ts exec --trial-time 300ms --out ../runs --file 'state_{1..2}' -- ./m '{1..2}'; status=$?
grep -q 'trial was stopped' "$scratch/log" || unsure "the trial ran to its end"
[ $status = 0 ] && [ "$(cat ../runs/2/state_2)" = 21 ] || { cat "$scratch/log"; echo "BUG: exec exited $status, and member 2 has no new state"; exit 1; }
echo "ok: both members updated their states"
