#!/bin/bash
# No bucket. A token is revoked while node 1 is down. Machines 2 and 3 are lost, and are replaced. The operator keeps a copy of the survivor's directory.
# WAY=restore, which holds: they first restore a backup, which ends every token, then take that back, and rebuild from the survivor with --lost 2,3.
# By default they rebuild with --lost 2,3, which ends every token, and later do so again from the copy. CONTROL=1 leaves the first attempt out.
here=$(dirname "$(realpath "$0")"); . "$here/../open/cluster.bash"; . "$here/../open/known/common.bash"; WAY=${WAY:-again}
# Each node has a machine of its own: mN holds the configuration and the notes, and mN/d is the disk.
start() { mkdir -p m$1/home; [ -f m$1/node.conf ] || cp keys/node-$1.conf m$1/node.conf; : >n$1.log; HOME=$scratch/m$1/home "$TWINSTEP" coordinator --config m$1/node.conf --data m$1/d "${@:2}" >>n$1.log 2>&1 & pid[$1]=$!; }
stop() { local n; for n; do kill ${pid[$n]}; done; for n; do wait ${pid[$n]}; done; } 2>/dev/null
works() { TWINSTEP_TOKEN=$1 limit=8 ts status >said 2>&1; }
ready() { local n; for n; do within ${patience:-40} grep -q 'ready to serve' n$n.log || unsure "node $n: $(tail -3 n$n.log)"; done; }
up() { local n; for n in 1 2 3; do start $n "$@"; done; ready 1 2 3; sleep 2; }
trio; first=$TWINSTEP_TOKEN
operator() { local f; for f in m?/d/operator.token; do [ -s $f ] && works $(cat $f) && export TWINSTEP_TOKEN=$(cat $f) && return; done; works $TWINSTEP_TOKEN || { export TWINSTEP_TOKEN=$first; works $first; } || unsure "no token: $(cat said)"; }
opens() { TWINSTEP_TOKEN=$token limit=20 ts accounts >said 2>&1; }
send mon "$(ocean 1 300)"; token=$(ts owner add mallory --slots 1 2>/dev/null)
opens || unsure "it never worked: $(cat said)"; ts backup b.tar >said 2>&1 || unsure "$(cat said)"; send tue "$(ocean 2 300)"; sleep 2; stop 1
ts token revoke $(ts token --json | jq -r 'select(.holder == "mallory").id') && ! opens || unsure "not revoked"
stop 2 3; rm -rf m2 m3; cp -a m1/d survivor
if [ -z "${CONTROL:-}" ]; then
	if [ $WAY = restore ]; then rm -rf m1/d; HOME=$scratch/m1/home ts restore b.tar --data m1/d --replace >said 2>&1 || unsure "restore: $(cat said)"; up; else up --lost 2,3; fi
	operator; grep -qi 'every token' n?.log && ! opens || unsure "the tokens have not ended"
	stop 1 2 3; rm -rf m?/d; cp -a survivor m1/d
fi
up --lost 2,3; operator; ts status tue | head -3; echo "nodes that say that every token has ended: $(grep -li 'every token' n?.log | xargs)"; opens || good "refused: $(head -1 said)"
echo "$token" >mallory.token; worker mallory; online mallory || unsure "its worker is refused"; ts workers
bad "the revoked owner's worker is admitted, with no readmit"
