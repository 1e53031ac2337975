#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Expected: a node gives up a listing whose body never comes, and asks again. Here the listings that begin within 10 s stall after
# their headers, and all later ones are answered. CONTROL=1 stalls none.
HOME=$OLD_HOME python3 "$here/s3.py" 2>s3.log & within 20 bash -c ': </dev/tcp/127.0.0.1/24900' 2>/dev/null || unsure "no mock bucket"
export AWS_ACCESS_KEY_ID=mock AWS_SECRET_ACCESS_KEY=mock AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
cluster --bucket http://127.0.0.1:24900/outputs
echo '#include <stdio.h>
#include <stdlib.h>
int main(int c, char **v) { srand(atoi(v[1])); for (int i = 0; i < 100000; i++) putchar(rand()); }' | cc -xc -o model - &&
	mkdir trial && (cd trial && ts program add model -- ../model 1 </dev/null >/dev/null 2>&1) || unsure "program add"
echo '{"name":"1","program":"model","args":["2"]}' >jobs.jsonl
ts submit --batch night jobs.jsonl >said 2>&1 || unsure "submit: $(cat said)"
[ -n "${CONTROL:-}" ] || touch stall
for o in a b c; do worker $o; done; online a b c || unsure "no workers"
sleep 10; rm -f stall
limit=200 ts wait night >said 2>&1 && good "the batch has ended, $SECONDS s after the start; $(grep -c ^STALLED s3.log) listings stalled, and $(grep -c '^GIVEN UP' s3.log) were given up"
ts status night; grep -E '^(STALLED|GIVEN)' s3.log
bad "the job has not ended 200 s after the bucket was well again"
