#!/usr/bin/env bash
set -u
if [ -z "${PRIVATE:-}" ]; then PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"; fi
root=$PWD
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
leader() { ts cluster status 2>/dev/null | awk '$3 == "leader" { print $1; found = 1; exit } END { exit !found }'; }
start_all() { for n in $(seq "$nodes"); do start "$n"; done; within 90 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
batch() { within 90 serving 1 || unsure "no cluster"; ocean "$1.jsonl" 2 "$2"; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1 || unsure "cannot submit $1"; }
decided() { serving 1 || ts cluster status 2>/dev/null | grep -q 'waiting for node'; }
# A lone node keeps its notes on a volume of their own, and its configuration in what stands for a container. For one run the volume is not mounted,
# and a token is revoked. The node then runs with the volume again. Later the container is made again, for a restore.
init 1; mkdir n1-notes; cp -a keys image
boot() { start 1; within 90 serving 1 || unsure "no cluster"; }
revoke() { ts token revoke "$(ts token | awk "/$1/"' { print $1 }')" || unsure "cannot revoke"; }
works() { TWINSTEP_TOKEN=$(cat thief.token) XDG_STATE_HOME=$(mktemp -d -p "$scratch") ts token >/dev/null 2>&1; }
boot; ts token create --name thief --role operator >thief.token && ts token create --name anna --role submitter >/dev/null || unsure "no token"
[ -n "${CONTROL:-}" ] || revoke anna # so the volume has a list already
works || unsure "the token never worked"
ts backup night.tar >/dev/null || unsure "no backup"
stop 1; mv n1-notes away
boot; revoke thief; works && unsure "not revoked"; stop 1; mv away n1-notes
boot; batch tue 10; sleep 2; stop 1; grep -H written keys/*.revoked n1-notes/*/*.{revoked,note} | tr -s ' '
export XDG_STATE_HOME=$scratch/another-user
rm -r n1 keys; mv image keys; ts restore night.tar --data n1 >/dev/null || unsure "cannot restore"
boot; works && bug "the revoked token works again, though the node has run and written its note on that volume since"
fine "the token stays revoked"
