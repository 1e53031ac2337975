#!/bin/bash
# The model adds 20 MB a night to a file that --keep leaves out, and never reads it. CONTROL=1: it writes over that file.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
to='>>'; [ -z "$control" ] || to='>'
model "head -c 20000000 /dev/zero $to hist.bin; echo ran >>restart"
as "$scratch/twinstep" program add m --keep restart -- ./run.sh 1 >$log 2>&1 || unsure "$(tail -2 $log)"
last=
for n in 1 2 3 4 5 6; do
	ts sweep m '{1..2}' --as-args ${last:+--after $last} >../jobs 2>$log || unsure "$(tail -2 $log)"
	if ! ts submit ../jobs --batch n$n --out ../n$n >$log 2>&1; then
		[ $n != 1 ] && grep -q disk-mib $log && bad "night $n fails for want of disk, though it writes what night 1 did"
		unsure "night $n: $(tail -2 $log)"
	fi
	last=n$n
done
good "six nights have run"
