#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# bob's only worker has --idle-exit, and must stay to check the run that ada is making. Another batch fits no worker, except with CONTROL=1.
. "$here/common.bash"
cluster; machine ada w --disk 500MB
[ -n "${CONTROL:-}" ] || send long < <(ocean a 100000000 4)
sleep 3
send mon < <(ocean a 2000000 128)
started() { ts job mon a --json | jq -e '.attempts | length > 0' >/dev/null; }
within 60 started || unsure "the job does not start: $(ts status)"
machine bob w --disk 500MB --idle-exit 10s
sleep 30
has mon '.accepted == 0' || unsure "the job was too quick"
kill -0 ${pid[bob-w]} 2>/dev/null && good "it stays for its check"
bad "the only worker that could check the job has left: $(grep -o 'reason=.*' bob-w.log | tr '\n' ' ')"
