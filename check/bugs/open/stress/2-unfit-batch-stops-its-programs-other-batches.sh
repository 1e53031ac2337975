#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A batch whose input fits on no worker must not hold up another batch of its program. With CONTROL=1 it is cancelled first.
. "$here/common.bash"
cluster; for o in ada bob; do machine $o w --slots 4 --disk 450MB; done
add_model model --memory-mib 40 --disk-mib 1
noise forcing 400MB; send big < <(job a model 1000 forcing); rm forcing
within 30 has big '.waiting // "" | test("room")' || unsure "it does not wait for room: $(ts status)"
sleep 10; [ -z "${CONTROL:-}" ] || ts cancel big >/dev/null 2>&1
send small < <(job a model 1000)
limit=120 ts wait small >/dev/null 2>&1 && good "the small batch is accepted"
waiting=$(of small .waiting)
ts cancel big >/dev/null 2>&1; limit=40 ts wait small >/dev/null 2>&1 || unsure "it does not run by itself either: $(ts status small)"
bad "the small batch ran only once the big one was cancelled. For two minutes before that: $waiting"
