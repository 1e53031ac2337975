#!/usr/bin/env bash
set -u
if [ -z "${PRIVATE:-}" ]; then PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"; fi
ip link set lo up || exit 2
scratch=$(mktemp -d)
cd "$scratch" || exit 2
export GOMAXPROCS=2 XDG_STATE_HOME=$scratch/state
declare -A pid
finish() { exec 2>/dev/null; kill -9 $(jobs -p); wait; [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp ./*.log "$KEEP"; }; cd /; rm -rf "$scratch"; }
trap finish EXIT
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
unsure() { echo "COULD NOT TELL: $*"; exit 2; }
bin=twinstep
ts() { timeout "${limit:-90}" "$bin" "$@"; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
address() { echo "127.0.0.1:74${1}0"; }
addresses() { local n; for n; do address "$n"; done | paste -sd,; }
init() { nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start() { local n=$1; shift; "$bin" coordinator --config "keys/node-$n.conf" --data "n$n" "$@" >>"n$n.log" 2>&1 & pid[$n]=$!; }
crash() { local n; for n; do kill -9 "${pid[$n]}"; wait "${pid[$n]}"; done; } 2>/dev/null
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
start_all() { for n in $(seq "$nodes"); do start "$n"; done; within 90 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
write() { ocean "$1.jsonl" 2 $RANDOM; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
# The site of nodes 1 and 2 is cut off. The operator has one spare machine, so restores on that and node 3, with --lost for the other. Later the link is back.
unshare --net sleep 1000 & site=$!
apart() { [ "$(readlink /proc/$site/ns/net)" != "$(readlink /proc/self/ns/net)" ]; }; within 10 apart
there() { nsenter --net=/proc/$site/ns/net "$@"; }
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up &&
	there sh -c 'ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up' || unsure "no link"
address() { echo "10.9.0.$(($1 < 3 ? 2 : 1)):74${1}0"; }
init 3; start 3; for n in 1 2; do nsenter --net=/proc/$site/ns/net "$bin" coordinator --config keys/node-$n.conf --data n$n >>n$n.log 2>&1 & pid[$n]=$!; done
within 60 serving 1 2 3 && ts token create --role submitter --name anna >anna.token 2>/dev/null || unsure "no cluster"
anna() { XDG_STATE_HOME=$scratch/anna TWINSTEP_TOKEN=$(cat anna.token) "$@"; }
anna write first && ts backup night.tar >/dev/null || unsure "no backup"
ip link set here down; stop 3
leads() { lost=$(there "$bin" cluster status 2>/dev/null | awk '$3 == "leader" { print $1 }'); [ -n "$lost" ]; }; within 60 leads || unsure "no leader"
moved=$((3 - lost)); mv keys old-keys; mkdir keys; cp old-keys/{*.conf,*.token,*.pem,node-3.*.note} keys
at=(1 2 3); at[moved - 1]=4; ts cluster nodes keys "$(addresses "${at[@]}")" >/dev/null || unsure "no move"
[ -z "${CONTROL:-}" ] || { at[lost - 1]=5; ts cluster nodes keys "$(addresses "${at[@]}")" >/dev/null; }
export TWINSTEP_TOKEN=$(cat keys/admin.token); ts restore night.tar --data r3 >/dev/null || unsure "no restore"
for n in $moved 3; do "$bin" coordinator --config keys/node-$n.conf --data r$n --lost $lost >r$n.log 2>&1 & done
within 90 serving $moved 3 || unsure "no restored cluster"
anna write second || unsure "the lab cannot use the restored cluster"
ip link set here up; sleep 20; ts cluster status
confirmed=(); for i in $(seq 20); do anna write "night$i" && confirmed+=("night$i"); done
tail -n 2 n1.log n2.log; crash 1 2
gone=0; for b in "${confirmed[@]}"; do ts status "$b" >/dev/null 2>&1 || gone=$((gone + 1)); done
[ $gone = 0 ] || bug "the old nodes go on serving, and $gone of ${#confirmed[@]} confirmed batches are not in the restored cluster"
[ ${#confirmed[@]} = 20 ] || unsure "some were refused"; fine "the restored cluster has all 20"
