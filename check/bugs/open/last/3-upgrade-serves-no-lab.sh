#!/bin/bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A node of 88c8937c is upgraded in place, with no boot, no copy and no worker online. CONTROL=1: it is only restarted.
new=$TWINSTEP; [ -n "${CONTROL:-}" ] || TWINSTEP=$(command -v twinstep-88c8937c)
[ -x "$TWINSTEP" ] || unsure "it needs twinstep-88c8937c on the PATH"
cluster; ts token create --role submitter --name lab >lab.token 2>/dev/null || unsure "no token"
lab() { HOME=$scratch/labhome ts status --token-file lab.token --timeout 30s >said 2>&1; }
mkdir labhome; lab || unsure "$(cat said)"
kill -INT $node; wait $node; TWINSTEP=$new
"$TWINSTEP" coordinator --config keys/node-1.conf --data n1 >>n1.log 2>&1 &
lab && good "the lab is served"
grep -q 'old image' said && bad "$(grep twinstep: said)"; unsure "$(cat said)"
