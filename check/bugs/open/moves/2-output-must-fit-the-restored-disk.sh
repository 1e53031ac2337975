#!/usr/bin/env bash
# With a bucket, a backup's blobs need not fit in the directory that it is restored into. CONTROL=1 has twelve outputs of 10 MB in place of one of 120.
set -u
. check/bugs/preamble/nodes.sh
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtest AWS_REGION=us-east-1
python3 "$root/check/bugs/open/outside/s3.py" 2>s3.log &
within 30 bash -c ': </dev/tcp/127.0.0.1/24900' 2>/dev/null || unsure "no store"
init 1 --bucket http://127.0.0.1:24900/outputs; start_all; hire ada; hire bob
mkdir small lab && mount -t tmpfs -o size=100m disk small && cd lab && cc -O2 -static -o bulk "$root/check/bugs/open/outside/bulk.c" || unsure "no disk or model"
ts program add bulk --jail-only --disk-mib 160 -- ./bulk 1 1 >/dev/null 2>&1 </dev/null || unsure "no program"
jobs=$([ -n "${CONTROL:-}" ] && echo 12 || echo 1)
ts sweep bulk "{1..$jobs} $((120 / jobs))" --as-args | ts submit - --batch mon --wait && ts backup ../night.tar || unsure "no backup"
stop 1
ts restore ../night.tar --replace --data ../small/n1 --config ../keys/node-1.conf >/dev/null 2>../log
status=$?; umount -l ../small
[ $status != 0 ] || fine "it is restored"
grep -q 'disk is full' ../log || unsure "it fails in another way"
bug "$(head -n 1 ../log)"
