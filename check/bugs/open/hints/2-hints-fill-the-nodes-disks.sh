#!/bin/bash
# docs/internals/small-batches.md: hints "are deleted when [the check] ends". P86, P5.
# A node has 1 GB of disk. A lab runs small batches of a model with 48 MB of memory and one line of output.
# It then submits a job with an input of 450 MB. CONTROL=1: the workers have one slot each, so no hints are given.
here=$(dirname "$(realpath "$0")"); . "$here/kit/cluster.sh"
mkdir mnt; mount -t tmpfs -o size=1000m none mnt || unsure mount; ln -s mnt n1
cluster
slots=2; [ -z "${CONTROL:-}" ] || slots=1
for o in a b; do flags="--slots $slots --nice 0" worker $o; done; online a b || unsure "no workers"
gcc -O2 -static -o field "$here/kit/field.c" || unsure gcc
ts program add field field --function time_step --memory-mib 64 --disk-mib 1 --arg 1 --arg 300 --arg 48 >add.log 2>&1 || unsure "$(cat add.log)"
for n in $(seq 8); do
	echo "{\"name\":\"j\",\"program\":\"field\",\"args\":[\"$n\",\"300\",\"48\"]}" | ts submit - --batch b$n --wait >out 2>&1 || unsure "$(cat out)"
	echo "after batch $n: $(du -sm mnt/blobs | cut -f1) MB of blobs"
done
sleep 60; echo "a minute later: $(du -sm mnt/blobs | cut -f1) MB of blobs"
head -c 450M /dev/urandom >input
echo '{"name":"j","program":"field","args":["1","3","1"],"files":[{"name":"in","path":"input"}]}' >last.jsonl
limit=90 ts submit last.jsonl --batch last --wait >out 2>&1 && good "the job ran"
tail -4 out; tail -3 n1.log; ts cluster status; df -m mnt
grep -qiE 'full|space' out n1.log || unsure "it failed for another reason"
bad "the cluster holds 8 lines of output, and hints that no job uses keep an input out"
