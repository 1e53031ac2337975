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
init() { local nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
batch() { within 90 serving 1 || unsure "no cluster"; ocean "$1.jsonl" 2 "$2"; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1 || unsure "cannot submit $1"; }
decided() { serving 1 || ts cluster status 2>/dev/null | grep -q 'waiting for node'; }
# A rehearsal as recovery.md advises: a copy of the configuration without the notes, and other addresses. It is run by the same user on the same machine.
# That user's state folder is on a tmpfs. The real node starts once, the tmpfs is emptied, and later there is a real restore.
init 1; mkdir mem trial; [ -n "${CONTROL:-}" ] || mount -t tmpfs none mem || unsure "no tmpfs"
trial=trial; home=$scratch/mem
boot() { XDG_STATE_HOME=$home "$bin" coordinator --config "$1/node-1.conf" --data "$2" ${4:-} >>"$2.log" 2>&1 & pid[$3]=$!; }
boot keys n1 1; batch mon 1; ts token create --name anna --role submitter >anna.token 2>/dev/null; ts backup night.tar >/dev/null || unsure "no backup"
cp keys/node-1.conf keys/admin.token $trial; ts cluster nodes $trial "$(address 5)" >/dev/null && ts restore night.tar --data t1 >/dev/null || unsure "cannot restore"
stop 1 # or its next note may hide the rehearsal's
boot $trial t1 5
( export TWINSTEP_TOKEN=$(cat $trial/admin.token) XDG_STATE_HOME=$scratch/rehearser; batch trial 10; ts token revoke "$(ts token | awk '/anna/ { print $1 }')" ) || exit 2
stop 5
boot keys n1 1; within 90 decided; serving 1 && echo serves || echo refuses; stop 1; ls keys | grep node-1
umount mem 2>/dev/null; boot keys n1 1; within 90 serving 1 || unsure "refuses after the tmpfs was emptied"; sleep 1; stop 1
export XDG_STATE_HOME=$scratch/u2; rm -r n1; ts restore night.tar --data n1 >/dev/null; boot keys n1 1; within 90 serving 1; sleep 1; ts token | grep anna
TWINSTEP_TOKEN=$(cat anna.token) XDG_STATE_HOME=$scratch/u3 ts status >/dev/null && fine "anna's token works"; bug "a real restore revoked the token that only the rehearsal revoked"
