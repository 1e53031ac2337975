#!/bin/bash
# 'ln -sf DIR link', given twice, leaves a link to DIR inside DIR. A first exec with --file DIR refuses that. A repeated one must too.
# The command is ended here at 700 MB. CONTROL=1: ln is given once.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
. "$here/common.bash"
mkdir common; echo 1 >common/depth
script run.sh <<'E'
#!/bin/sh
read d <depth; echo $d $1
E
ln -sf "$PWD/common" input
must --out runs --file common -- ./run.sh '{1..2}'
[ -n "$control" ] || ln -sf "$PWD/common" input
"$TWINSTEP" exec --out runs --file common -- ./run.sh '{1..2}' >"$log" 2>&1 </dev/null & pid=$! began=$SECONDS
while kb=$(awk '/^VmRSS/ { print $2 }' /proc/$pid/status 2>/dev/null); [ -n "$kb" ]; do
	[ "$kb" -gt 700000 ] && { kill -9 $pid; bad "exec has taken $((kb / 1000)) MB after $((SECONDS - began)) s, for an input of 2 bytes"; }
	[ $((SECONDS - began)) -gt 120 ] && { kill -9 $pid; bad "exec has not ended after 120 s"; }
	sleep 0.05
done
wait $pid; rc=$?; refusal 'link'
good "it ended"
