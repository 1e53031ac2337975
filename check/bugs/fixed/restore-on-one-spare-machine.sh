#!/usr/bin/env bash
# The site of nodes 1 and 2 is cut off. The operator has one spare machine, so restores on that and node 3, with --lost for the other. Later the link is back.
set -u
. check/bugs/preamble/nodes.sh
unshare --net sleep 1000 & site=$!
apart() { [ "$(readlink /proc/$site/ns/net)" != "$(readlink /proc/self/ns/net)" ]; }; within ${patience:-10} apart
there() { nsenter --net=/proc/$site/ns/net "$@"; }
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up &&
	there sh -c 'ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up' || unsure "no link"
address() { echo "10.9.0.$(($1 < 3 ? 2 : 1)):74${1}0"; }
init 3; cp -a keys site-keys; start 3; for n in 1 2; do nsenter --net=/proc/$site/ns/net twinstep coordinator --config site-keys/node-$n.conf --data n$n >>n$n.log 2>&1 & pid[$n]=$!; done
within ${patience:-60} serving 1 2 3 && ts token create --role submitter --name anna >anna.token 2>/dev/null || unsure "no cluster"
anna() { XDG_STATE_HOME=$scratch/anna TWINSTEP_TOKEN=$(cat "${token:-anna.token}") "$@"; }
anna write first && ts backup night.tar >/dev/null || unsure "no backup"
ip link set here down; stop 3
leads() { lost=$(there twinstep cluster status 2>/dev/null | awk '$3 == "leader" { print $1 }'); [ -n "$lost" ]; }; within ${patience:-60} leads || unsure "no leader"
moved=$((3 - lost)); mv keys old-keys; mkdir keys; cp old-keys/{*.conf,*.token,*.pem,node-3.*.note} keys
at=(1 2 3); at[moved - 1]=4; ts cluster nodes keys "$(addresses "${at[@]}")" >/dev/null || unsure "no move"
[ -z "${CONTROL:-}" ] || { at[lost - 1]=5; ts cluster nodes keys "$(addresses "${at[@]}")" >/dev/null; }
export TWINSTEP_TOKEN=$(cat keys/admin.token); ts restore night.tar --replace --data r3 >/dev/null || unsure "no restore"
for n in $moved 3; do twinstep coordinator --config keys/node-$n.conf --data r$n --lost $lost >r$n.log 2>&1 & done
new_tokens r3
within ${patience:-90} serving $moved 3 || unsure "no restored cluster"
token=anna-new.token anna write second || unsure "the lab cannot use the restored cluster"
ip link set here up; sleep 20; ts cluster status
confirmed=(); for i in $(seq 20); do with_either_token anna write "night$i" && confirmed+=("night$i"); done
tail -n 2 n1.log n2.log; crash 1 2
gone=0; for b in "${confirmed[@]}"; do ts status "$b" >/dev/null 2>&1 || gone=$((gone + 1)); done
[ $gone = 0 ] || bug "the old nodes go on serving, and $gone of ${#confirmed[@]} confirmed batches are not in the restored cluster"
[ ${#confirmed[@]} = 20 ] || unsure "some were refused"; fine "the restored cluster has all 20"
