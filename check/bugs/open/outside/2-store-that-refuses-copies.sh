#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Expected: a batch ends on a store that lists, gets, puts and deletes, but refuses CopyObject (docs/bucket.md: "Any S3-compatible
# store will do if a finished upload shows in every later listing"). The probe sees the refusal. CONTROL=1 lets the store copy.
[ -n "${CONTROL:-}" ] || touch deny-copy
HOME=$OLD_HOME python3 "$here/s3.py" 2>s3.log & within 20 bash -c ': </dev/tcp/127.0.0.1/24900' 2>/dev/null || unsure "no mock bucket"
export AWS_ACCESS_KEY_ID=mock AWS_SECRET_ACCESS_KEY=mock AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
cluster --bucket http://127.0.0.1:24900/outputs
within 30 grep -qE 'bucket directly|crosses the nodes' n1.log || unsure "no probe"
grep -E 'bucket directly|crosses the nodes' n1.log
cc -O2 -o bulk "$here/bulk.c" && mkdir trial && (cd trial && ts program add bulk --disk-mib 64 -- ../bulk 1 1 </dev/null >/dev/null 2>&1) || unsure "program add"
for o in a b c; do worker $o; done; online a b c || unsure "no workers"
echo '{"name":"1","program":"bulk","args":["1","2"]}' >jobs.jsonl
ts submit --batch night jobs.jsonl >said 2>&1 || unsure "submit: $(cat said)"
limit=120 ts wait night >said 2>&1 && good "the batch has ended"
ts status night; ts job night 1; ts cluster status; grep -v INFO n1.log | tail -4 | cut -c1-300; tail -qn2 [abc].log | cut -c1-300
refused=$(grep -c 'COPY /outputs/[^/]*/[0-9a-f]\{64\}\..* 403$' s3.log)
[ "$refused" -gt 0 ] || unsure "it has not ended, but no copy was refused"
bad "one job with 2 MB of output has not ended after 120 s; the node has asked for $refused copies, though its probe was refused one"
