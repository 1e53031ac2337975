#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A node of 88c8937c, whose whole path is in $OLD_BUILD, is upgraded in place, with no boot, no copy and no worker online. CONTROL=1: it is only restarted.
new=$TWINSTEP; [ -n "${CONTROL:-}" ] || TWINSTEP=${OLD_BUILD:-}
[ -x "$TWINSTEP" ] || unsure "give the binary of 88c8937c as OLD_BUILD"
cluster; ts token create --role submitter --name lab >lab.token 2>/dev/null || unsure "no token"
lab() { HOME=$scratch/labhome ts status --token-file lab.token --timeout 30s >said 2>&1; }
mkdir labhome; lab || unsure "$(cat said)"
kill -INT $node; wait $node; TWINSTEP=$new
"$TWINSTEP" coordinator --config keys/node-1.conf --data n1 >>n1.log 2>&1 &
lab && good "the lab is served"
grep -q 'old image' said && bad "$(grep twinstep: said)"; unsure "$(cat said)"
