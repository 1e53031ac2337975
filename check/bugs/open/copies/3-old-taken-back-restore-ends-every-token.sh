#!/bin/bash
# P176, and --lost 3 is safe if the other disks are intact. Under 88c8937c the machines and the bucket are away, so the operator restores on spares.
# All come back, and the restore is taken back. After the upgrade node 3 dies, and the others start with --lost 3. CONTROL=1 leaves out the restore.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/../restores/common.bash"
new=$TWINSTEP; TWINSTEP=$(type -P twinstep-88c8937c) || unsure "no release"
all() { for n in 1 2 3; do "$1" $n "${@:2}"; done; }
store; keys 3 --bucket $BUCKET; all machine; all start; up 1 2 3
ts token create --role submitter --lab ice >lab.token && ts backup b.tar >>log 2>&1 || unsure set-up
stop 1 2 3
if [ -z "${CONTROL:-}" ]; then
	mkdir away; mv m? away; all machine; unstore
	ts restore b.tar --data m1/data --replace >>log 2>&1 || unsure "restore: $(tail -n 1 log)"
	all start --lost 2,3; sleep 25; store; up 1 2 3
	within 15 compgen -G 's3/outputs/*/revoked.*' >/dev/null || unsure "no list"
	stop 1 2 3; rm -r m?; mv away/* .
fi
TWINSTEP=$new; all start; up 1 2 3
jobs_of 1..2 | as lab submit - --batch mon >>log 2>&1 && ts token >>log 2>&1 || unsure "the restore was not taken back"
stop 1 2 3; start 1 --lost 3; start 2 --lost 3; up 1 2
as lab status >said 2>&1 && good "the tokens work"
grep -q revoked said || unsure "$(cat said)"
ts token >/dev/null
bad "nobody has revoked a token, but --lost 3 has revoked the lab's and the operator's"
