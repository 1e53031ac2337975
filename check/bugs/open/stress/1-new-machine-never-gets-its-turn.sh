#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A batch's last job needs more disk than any worker has, and `status` says so. Each owner adds a large machine, so the job must run.
# With CONTROL=1 the shared file is too small to be staged.
. "$here/common.bash"
cluster; add_model model --memory-mib 16 --disk-mib 1
size=2MB; [ -z "${CONTROL:-}" ] || size=200kB
noise grid $size; noise forcing 60MB
for o in ada bob; do machine $o small --slots 4 --disk 420MB; done
send mon <<END
{"name":"a","program":"model","files":["grid"]}
{"name":"b","program":"model","files":["grid"]}
{"name":"c","program":"model","files":["grid","forcing"]}
END
within 60 has mon '.accepted == 2 and (.waiting // "" | test("room"))' || unsure "it does not wait for room: $(ts status mon)"
sleep 3 # a node counts the jobs that are left only twice a second
for o in ada bob; do machine $o large --disk 10GB; done
limit=60 ts wait mon >/dev/null 2>&1 && good "the large machines ran the last job"
ts job mon c --json | jq -e '.attempts | length == 0' >/dev/null || unsure "it is only slow: $(ts job mon c)"
bad "a minute after two large machines came: $(of mon .waiting). One of them says: $(ts worker status --data ada-large --json | jq -r .reason)"
