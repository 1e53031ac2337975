#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# After one night on Slurm the operator changes the owner's slots, with the runbook's command, which writes a new token. CONTROL=1 leaves that out.
slurm 2 1; cluster; owner north 2
both() { fleet 'map(select(.slots > 0)) | length == 2'; }
allocate '--nodes 2 --time 10' north.token --idle-exit 5s >/dev/null
within 60 both && within 60 idle 2 || unsure "the first night failed: $(cat job-*)"
[ -n "${CONTROL:-}" ] || owner north 4
ts workers remove --owner north >/dev/null # as happens by itself after an hour
second=$(allocate '--nodes 2 --time 10' north.token)
within 30 both && good "the second night has its workers"
grep -q 'refused this worker' job-$second.log || unsure "$(cat job-$second.log)"
bad "$(grep -c 'refused this worker' job-$second.log) of 2 nodes exit: $(grep -m1 -o 'refused this worker.*' job-$second.log)"
