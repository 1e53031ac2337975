#!/usr/bin/env bash
# Four nodes of five are cut off, and the operator restores on new machines under the same host names. Meanwhile the old nodes restart, one at a time.
# Later the link is back, and their site still has the old addresses for those names. All clocks are right.
set -u
. check/bugs/preamble/nodes.sh
unshare --net --mount sleep 1000 & site=$!
apart() { [ "$(cat /proc/$site/comm)" = sleep ]; }; within ${patience:-10} apart
there=(nsenter --net=/proc/$site/ns/net --mount=/proc/$site/ns/mnt --wd="$scratch")
printf '10.9.0.2 node1 node2 node4 node5\n10.9.0.1 node3\n' | tee hosts >old-hosts
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up && mount --bind hosts /etc/hosts &&
	"${there[@]}" sh -c "ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up && mount --bind $scratch/old-hosts /etc/hosts" || unsure "no link"
address() { echo "node$1:74${1}0"; }
init 5; start 3
old() { "${there[@]}" twinstep coordinator --config keys/node-$1.conf --data n$1 >>n$1.log 2>&1 & pid[$1]=$!; }; for n in 1 2 4 5; do old $n; done
within ${patience:-90} serving 1 2 3 4 5 && ts token create --role submitter --name anna >anna.token 2>/dev/null || unsure "no cluster"
anna() { ocean "$1.jsonl" 2 $RANDOM; XDG_STATE_HOME=$scratch/anna TWINSTEP_TOKEN=$(cat "${token:-anna.token}") "${there[@]}" timeout 90 twinstep submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
anna first && ts backup night.tar >/dev/null || unsure "no backup"
ip link set here down; stop 3; echo '10.9.0.1 node1 node2 node3 node4 node5' >hosts
mkdir new; cp keys/{*.conf,node-3.*.note} new; ts restore night.tar --replace --data r3 >/dev/null || unsure "no restore"
for n in 1 2 3 4 5; do twinstep coordinator --config new/node-$n.conf --data r$n >r$n.log 2>&1 & done
new_tokens r3
within ${patience:-90} serving 1 2 3 4 5 && write second || unsure "no restored cluster"
back() { TWINSTEP_TOKEN=$(cat keys/admin.token) "${there[@]}" twinstep cluster status 2>/dev/null | grep -qE "^ *$1 +[^ ]+ +(leader|follower)"; }
[ -n "${CONTROL:-}" ] || for n in 1 2 4 5; do stop $n; old $n; within ${patience:-60} back $n || unsure "no restart"; done
ip link set here up; both_stopped() { ! alive 1 && ! alive 2; }; within 15 both_stopped
"${there[@]}" bash -c ': </dev/tcp/node3/7430' || unsure "the site cannot reach the restored node"
confirmed=(); for i in $(seq 10); do with_either_token anna "night$i" && confirmed+=("night$i"); done
tail -n 2 n1.log n2.log; crash 1 2 4 5; ts status second >/dev/null || unsure "the restored cluster does not answer"
gone=0; for b in "${confirmed[@]}"; do ts status "$b" >/dev/null 2>&1 || gone=$((gone + 1)); done
[ $gone = 0 ] || bug "the old nodes go on serving, and $gone of ${#confirmed[@]} confirmed batches are not in the restored cluster"
[ ${#confirmed[@]} = 10 ] || unsure "some were refused"; fine "the restored cluster has all 10"
