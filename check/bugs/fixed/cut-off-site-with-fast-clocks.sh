#!/usr/bin/env bash
set -u
. check/bugs/preamble/nodes.sh
build_ahead
# Nodes 1 and 2 started with clocks an hour ahead. Their site is cut off, and the operator restores on new machines under the same host names.
# Later the link is back, and the site still has the old addresses for those names.
unshare --net --mount sleep 1000 & site=$!
apart() { [ "$(cat /proc/$site/comm)" = sleep ]; }; within ${patience:-10} apart
there=(nsenter --net=/proc/$site/ns/net --mount=/proc/$site/ns/mnt --wd="$scratch")
printf '10.9.0.2 node1 node2\n10.9.0.1 node3\n' | tee hosts >old-hosts
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up && mount --bind hosts /etc/hosts &&
	"${there[@]}" sh -c "ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up && mount --bind $scratch/old-hosts /etc/hosts" || unsure "no link"
address() { echo "node$1:74${1}0"; }
init 3; start 3
for n in 1 2; do "${there[@]}" ./ahead "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3600)" twinstep coordinator --config keys/node-$n.conf --data n$n >>n$n.log 2>&1 & pid[$n]=$!; done
within ${patience:-90} serving 1 2 3 && ts token create --role submitter --name anna >anna.token 2>/dev/null || unsure "no cluster"
anna() { ocean "$1.jsonl" 2 $RANDOM; XDG_STATE_HOME=$scratch/anna TWINSTEP_TOKEN=$(cat "${token:-anna.token}") "${there[@]}" timeout 90 twinstep submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
anna first && ts backup night.tar >/dev/null || unsure "no backup"
ip link set here down; stop 3; echo '10.9.0.1 node1 node2 node3' >hosts
mkdir new; cp keys/{*.conf,node-3.*.note} new; ts restore night.tar --replace --data r3 >/dev/null || unsure "no restore"
for n in 1 2 3; do twinstep coordinator --config new/node-$n.conf --data r$n >r$n.log 2>&1 & done
new_tokens r3
within ${patience:-90} serving 1 2 3 && write second || unsure "no restored cluster"
ip link set here up; both_stopped() { ! alive 1 && ! alive 2; }; within 30 both_stopped
"${there[@]}" bash -c ': </dev/tcp/node3/7430' || unsure "the site cannot reach the restored node"
confirmed=(); for i in $(seq 10); do with_either_token anna "night$i" && confirmed+=("night$i"); done
tail -n 2 n1.log n2.log; crash 1 2; ts status second >/dev/null || unsure "the restored cluster does not answer"
gone=0; for b in "${confirmed[@]}"; do ts status "$b" >/dev/null 2>&1 || gone=$((gone + 1)); done
[ $gone = 0 ] || bug "the old nodes go on serving, and $gone of ${#confirmed[@]} confirmed batches are not in the restored cluster"
[ ${#confirmed[@]} = 10 ] || unsure "some were refused"; fine "the restored cluster has all 10"
