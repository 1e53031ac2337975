#!/bin/bash
# `drop` keeps the outputs that a later batch uses (P92), and `retry` follows the chain (P72, P124).
# Here one job gathers 70 members, their batch is dropped, and an audit then finds that colluders got some of them wrong.
# CONTROL=1 leaves out the drop. MEMBERS=20 keeps it, and passes too, since so few are not gathered. It needs cc.
here=$(dirname "$(realpath "$0")"); . "$here/../open/cluster.bash"
cluster
cc -O2 -w -x c -o model - <<'C' && mkdir trial && (cd trial && ts program add model -- ../model 1 </dev/null >>../log 2>&1) || unsure "program add"
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **args) {
  unsigned long x = atol(args[1]) + 1;
  for (int k = 2; k < count; k++) { FILE *in = fopen(args[k], "r"); for (int b; (b = getc(in)) >= 0;) x = x * 31 + b; }
  FILE *out = fopen("out", "w");
  for (int i = 0; i < 5000; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, fwrite(&x, 8, 1, out);
  return fclose(out);
}
C
flags='--misbehave lie:rate=0.3'; worker x; x=$last; worker y; y=$last; flags=
jq -nc "range(${MEMBERS:-70}) | tostring | {name: ., program: \"model\", args: [.]}" | ts submit - --batch mon --wait >>log 2>&1 || unsure "mon: $(tail -n 2 log)"
{ kill -INT $x $y; wait $x $y; } 2>/dev/null
ts owner add x --slots 0 >/dev/null && ts owner add y --slots 0 >/dev/null; worker a; worker b

jq -nc "{name: \"mean\", program: \"model\", args: ([\"0\"] + [range(${MEMBERS:-70}) | \"in/\(.)\"]), files: [{output_of: \"mon/*\", from: \"out\", name: \"in/*\"}]}" |
	ts submit - --batch tue --wait >>log 2>&1 || unsure "tue: $(tail -n 2 log)"
[ -n "${CONTROL:-}" ] || within 30 ts drop mon >>log 2>&1 || unsure drop

ts audit mon >>log 2>&1
ts alarms --json 2>/dev/null | jq -r .batch | grep -qx tue || unsure "tue has no alarm"
ts wait mon >>log 2>&1
ts retry tue --wait >said 2>&1; status=$?
[ "$(ts results tue-retry --json 2>/dev/null | jq -r .outcome)" = accepted ] || bad "retry exited $status, and the gathering job cannot be run again: $(tail -n 1 said)"
mkdir -p in && for n in $(seq 0 $((${MEMBERS:-70} - 1))); do ./model "$n" && mv out "in/$n"; done
./model 0 $(seq -f in/%g 0 $((${MEMBERS:-70} - 1))) && ts results tue-retry --out retried >>log 2>&1 || unsure "the download: $(tail -n 1 log)"
cmp -s out retried/mean/out || bad "the retry's output is not that of a native run"
good "retry exited $status, and tue-retry is accepted"
