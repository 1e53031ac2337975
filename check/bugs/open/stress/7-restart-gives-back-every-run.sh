#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A volunteer with the default --disk has as many runs as fit. It is killed and started again, and must go on with them.
# With CONTROL=1 it is given the same limit as a flag.
. "$here/common.bash"
cluster; mkdir mnt; mount -t tmpfs -o size=2600M tmpfs mnt || unsure "cannot mount"
flags="--slots 5"; [ -z "${CONTROL:-}" ] || flags+=" --disk 1300MiB"
owner ada 5; ts owner invite crowd --slots 32 >crowd.token 2>said || unsure "owner invite: $(cat said)"
machine ada w --slots 5; data=$scratch/mnt/w machine crowd attic $flags
send mon --both-at-once < <(for i in 1 2 3 4 5; do ocean j$i 4000 798 $i; done)
running() { ts worker status --data mnt/w --json | jq -e '.running == 5' >/dev/null; }
within 60 running || unsure "it does not get five runs: $(ts status)"
kill -STOP ${pid[ada-w]} # only to spare the processor
sleep 14; written() { [ "$(du -sm mnt | cut -f1)" -gt 60 ]; }
within 60 written && running || unsure "the runs are too slow or too quick"
{ kill -9 ${pid[crowd-attic]}; wait ${pid[crowd-attic]}; } 2>/dev/null
data=$scratch/mnt/w machine crowd attic $flags; sleep 5
lost=$(for i in 1 2 3 4 5; do ts job mon j$i --json; done | jq -s '[.[].attempts[] | select(.worker == "attic" and .state != "running" and .state != "committed")] | length')
[ "$lost" = 0 ] && good "it goes on with its $(grep -c 'resuming a run' crowd-attic.log) runs"
bad "it lost $lost of its 5 runs, and resumed $(grep -c 'resuming a run' crowd-attic.log): $(ts job mon j1 | grep -m1 attic)"
