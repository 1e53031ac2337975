#!/usr/bin/env bash
# The temporary folder is mounted noexec, so the copy of the model cannot run outside the jail. That must be an error that names the cause.
. check/bugs/preamble/common.sh
enter_lab
mkdir "$scratch/noexec" && mount -t tmpfs -o noexec none "$scratch/noexec" && cp /bin/echo model || exit 2
twinstep program check -- ./model 1 >"$scratch/log" 2>&1 || unsure "this machine cannot compare at all"
TMPDIR=$scratch/noexec twinstep program check -- ./model 1 >"$scratch/log" 2>&1
status=$?
umount "$scratch/noexec"
[ $status != 0 ] || bug "it exited 0 with no comparison"
grep -q 'noexec.*TMPDIR' "$scratch/log" || bug "it does not name the cause: $(tail -n 2 "$scratch/log")"
fine "it was refused, and says what to set"
