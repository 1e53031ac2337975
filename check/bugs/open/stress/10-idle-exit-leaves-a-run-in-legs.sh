#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A long run fits the workers only in legs, as `status` advises. Workers with --idle-exit must stay for it. With CONTROL=1 the whole run would fit.
. "$here/common.bash"
disk=500MB; [ -z "${CONTROL:-}" ] || disk=20GB
cluster; send mon --leg 2000000 < <(ocean a 100000000 128)
machine ada w --disk $disk
started() { ts job mon a --json | jq -e '.attempts | length > 0' >/dev/null; }
within 60 started || unsure "the job does not start: $(ts status)"
machine bob w --disk $disk --idle-exit 10s
sleep 30
kill -0 ${pid[bob-w]} 2>/dev/null && good "it stays for its check"
bad "the only worker that could check the leg has left: $(grep -o 'reason=.*' bob-w.log | tr '\n' ' ')"
