# shellcheck shell=bash
# For scripts that play an operator. Nodes go by their numbers, and workers by their owners' names.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"

export GOMAXPROCS=2
declare -A pid

ts() { timeout "${limit:-${patience:-150}}" twinstep "$@"; }

address() { echo "127.0.0.1:74${1}0"; }
addresses() { local n; for n; do address "$n"; done | paste -sd,; }

# init NODES [FLAGS]
init() {
	nodes=$1
	shift
	ts init "$scratch/keys" --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init
	TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token")
	export TWINSTEP_TOKEN
}

# start NODE [FLAGS]
start() {
	local n=$1
	shift
	twinstep coordinator --config "$scratch/keys/node-$n.conf" --data "$scratch/n$n" "$@" >>"$scratch/n$n.log" 2>&1 &
	pid[$n]=$!
}
start_all() { local n; for n in $(seq "$nodes"); do start "$n"; done; within ${patience:-120} serving $(seq "$nodes") || unsure "the cluster did not form"; }
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
crash() { local n; for n; do kill -9 "${pid[$n]}"; wait "${pid[$n]}"; done; } 2>/dev/null
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }

state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
leader() { ts cluster status 2>/dev/null | awk '$3 == "leader" { print $1; found = 1; exit } END { exit !found }'; }
decided() { serving 1 || ts cluster status 2>/dev/null | grep -q 'waiting for node'; }

# hire OWNER [WORKER FLAGS]
hire() {
	local o=$1
	shift
	ts owner add "$o" --slots 2 >"$scratch/$o.token" 2>/dev/null || unsure "no owner"
	twinstep worker --token-file "$scratch/$o.token" --name "$o" --slots 2 --nice 0 --data "$scratch/w-$o" "$@" >>"$scratch/$o.log" 2>&1 &
	pid[$o]=$!
}

# restore FILE does as docs/recovery.md says.
restore() {
	local n
	stop $(seq "$nodes")
	for n in $(seq "$nodes"); do rm -rf "$scratch/n$n"; done
	ts restore "$1" --replace --data "$scratch/n1" >/dev/null || unsure "no restore"
	start_all
}

# ocean FILE JOBS FIRST_SEED [STEPS [GRID]] writes a batch file.
ocean() {
	local s
	for s in $(seq "$3" $(($3 + $2 - 1))); do
		echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"
	done >"$1"
}

# write BATCH tries to submit two jobs. With `batch BATCH FIRST_SEED`, the script cannot go on unless that works.
write() { ocean "$1.jsonl" 2 $RANDOM; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
batch() { within ${patience:-90} serving 1 || unsure "no cluster"; ocean "$1.jsonl" 2 "$2"; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1 || unsure "cannot submit $1"; }

# build_ahead makes `./ahead SECONDS COMMAND...`, which puts that command's wall clock ahead, and no other's.
build_ahead() { gcc -O -o ahead "$here/ahead.c" || unsure "no gcc"; }

# new_tokens DIR is for after a restore that has ended every token. Anna's new one is in anna-new.token.
new_tokens() {
	within ${patience:-90} grep -qs 'every token has ended' "$1.log" || unsure "the tokens have not ended"
	TWINSTEP_TOKEN=$(cat "$1/operator.token")
	ts token create --role submitter --name anna >anna-new.token 2>/dev/null || unsure "no new token"
}
# with_either_token COMMAND... tries Anna's old token first, since only that one works on the old nodes.
with_either_token() { token=anna.token "$@" || token=anna-new.token "$@"; }
