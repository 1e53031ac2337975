#!/bin/bash
# Moving to a bucket, one node at a time, loses no blob (P99). So no accepted output may be shown as lost, or be computed again.
# Here batches run after the first node has its bucket, and before the second has. CONTROL=1 gives all three theirs first.
# It needs cc, curl and versitygw.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtesttest AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
mkdir -p store/outputs meta
versitygw --port 127.0.0.1:24900 --access test --secret testtesttest --quiet posix --sidecar "$scratch/meta" "$scratch/store" >store.log 2>&1 &
within 20 curl -so /dev/null http://127.0.0.1:24900 || unsure versitygw
start() { "$TWINSTEP" coordinator --config keys/node-$1.conf --data n$1 >>n$1.log 2>&1 & pid[$1]=$!; }
ready() { curl -sfm 3 -o /dev/null --cacert keys/ca.pem https://127.0.0.1:240$(($1 - 1))0/readyz; }
ts init keys --nodes 127.0.0.1:24000,127.0.0.1:24010,127.0.0.1:24020 >/dev/null || unsure init
export TWINSTEP_TOKEN=$(cat keys/admin.token)
start 1; start 2; start 3; within 60 led || unsure "no leader"
cc -O2 -w -x c -o model - <<'C' && mkdir trial && (cd trial && ts program add model -- ../model 1 </dev/null >>../log 2>&1) || unsure "program add"
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **args) {
  static unsigned long block[125000]; unsigned long x = atol(args[1]) + 1;
  for (int i = 0; i < 125000; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, block[i] = x;
  FILE *out = fopen("out", "w"); fwrite(block, 8, 125000, out);
  return fclose(out);
}
C
for n in 1 ${CONTROL:+2 3}; do # as in docs/bucket.md
	jq '.bucket = {url: "http://127.0.0.1:24900/outputs"}' keys/node-$n.conf >edited && cat edited >keys/node-$n.conf
	{ kill -INT ${pid[$n]}; wait ${pid[$n]}; } 2>/dev/null
	start $n; within 60 ready $n || unsure "node $n is not ready"
done
owners=$(echo o{1..12}); for o in $owners; do worker $o; done; online $owners || unsure workers
[ "$(ts cluster status | awk '$1 == 1 { print $6 }')" != 0 ] || unsure "no worker has chosen node 1"

seen=
for round in 1 2 3; do
	jq -nc "range($round * 100; $round * 100 + 24) | tostring | {name: ., program: \"model\", args: [.]}" | ts submit - --batch b$round >>log 2>&1 || unsure submit
	ts wait b$round >>log 2>&1 & waiting=$!
	while kill -0 $waiting 2>/dev/null; do ts results b$round --json 2>/dev/null | jq -r 'select(.lost) | .name' >>lost; sleep 0.1; done
	wait $waiting || seen+=" wait exited $?."
	ts results b$round --out out$round >said 2>&1 || seen+=" results --out exited $?: $(grep -m 1 twinstep: said)."
done
[ -s lost ] && seen+=" results showed $(sort -u lost | wc -l) of 72 accepted outputs as lost."
paid=$(ts accounts --csv | awk -F, 'NR == 1 { for (i = 1; i <= NF; i++) if ($i == "jobs") c = i; next } { n += $c } END { print n }')
[ -z "$seen" ] && good "no output was lost, and $paid runs are paid for" || bad "with no fault,$seen $paid runs are paid for, and 144 were needed."
