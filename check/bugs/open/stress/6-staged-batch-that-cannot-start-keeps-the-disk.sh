#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Workers stage a batch that they have no room to start. Another batch, which fits, must still run. With CONTROL=1 the first is cancelled.
. "$here/common.bash"
cluster; add_model ice --memory-mib 16 --disk-mib 1; add_model sea --memory-mib 17 --disk-mib 1
for o in ada bob; do machine $o w --slots 8 --disk 600MB; done
noise one 345MB; send big < <(job a ice 1000 one); rm one
within 60 has big '.waiting // "" | test("room")' || unsure "it does not wait for room: $(ts status)"
[ -z "${CONTROL:-}" ] || ts cancel big >/dev/null 2>&1
noise two 185MB; send small < <(job a sea 1000 two); rm two
limit=130 ts wait small >/dev/null 2>&1 && good "the small batch is accepted"
waiting=$(of small .waiting)
ts cancel big >/dev/null 2>&1; limit=50 ts wait small >/dev/null 2>&1 || unsure "it does not run by itself either: $(ts status)"
bad "the small batch ran only once the big one was cancelled. For two minutes before that: $waiting"
