#!/bin/bash
# A backup has all that was confirmed before it started (P171). Only drops that came during it are said to be taken back.
# One backup fails on a full disk. The operator drops a batch, and backs up again. CONTROL=1 leaves out the failed backup.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
keys 1; machine 1; start 1; up; worker a; worker b; online a b || unsure workers
side=200 steps=3 jobs_of 1..8 | ts submit - --batch mon --wait >>log 2>&1 || unsure mon
mkdir mnt; mount -t tmpfs -o size=2m none mnt || unsure mount
[ -n "${CONTROL:-}" ] || ! ts backup mnt/b.tar || unsure "it fitted"
ts drop mon || unsure drop; sleep 2
ts backup b.tar || unsure backup
stop 1; rm -r m1/data; ts restore b.tar --data m1/data --replace >>log 2>&1 || unsure restore; start 1; up
ts history mon
ts results mon --out out 2>&1 && bad "the drop was confirmed before the backup began, and is in the history, but the restored cluster hands the outputs over"
good "mon stays dropped"
