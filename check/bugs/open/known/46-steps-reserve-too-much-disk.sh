#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A run of four million steps writes a trace of about 40 MB. Workers with 200 MB must take it. With CONTROL=1 they have 2 GB. Needs jq.
. "$here/common.bash"
disk=200MB; [ -z "${CONTROL:-}" ] || disk=2GB
cluster; for o in ada bob; do flags="--nice 0 --disk $disk" worker $o; done; online ada bob || unsure "no workers"
send mon "$(ocean 1 4000000)"
limit=60 ts wait mon >/dev/null 2>&1 && good "it is accepted"
of mon .waiting | grep -q disk || unsure "it does not wait for disk: $(ts status mon; ts job mon a)"
bad "after a minute: $(of mon .waiting)"
