#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# A worker with the default --nice and its owner's own work are started from one shell, and share one core. The job is an executable; with CONTROL=1, the built-in model.
[ "$(cat /proc/sys/kernel/sched_autogroup_enabled)" = 1 ] || unsure "it needs a kernel with autogroups, which desktops have by default"
cluster; add_model m; owner ada 1; owner bob 1
core=$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
worker ada taskset -c $core
if [ -n "${CONTROL:-}" ]; then send mon < <(ocean a 2000000 128); else send mon < <(job a m 500000000); fi
within 90 fleet 'any(.running > 0)' || unsure "no run"; sleep 8
ticks() { local p; for p; do cat /proc/$p/stat; done | awk '{ sum += $14 + $15 } END { print sum }'; }
family() { local p; echo $1; for p in $(pgrep -P $1); do family $p; done; }
before=$(ticks $(family $last))
taskset -c $core bash -c 'while :; do :; done' & own=$!
sleep 10; owners=$(ticks $own) jobs=$(($(ticks $(family $last)) - before))
[ $jobs -gt 0 ] || unsure "the job is not running"
share=$((100 * jobs / (jobs + owners)))
[ $share -lt 25 ] && good "the job took $share% of what the two got"
bad "the job took $share% of what the two got; nice 10 would give it 10%"
