# shellcheck shell=bash
# What the tests in this folder share. Each runs in a directory of its own, with a fresh
# twinstep on the PATH, and uses the ports from $PORT (8600) to 49 above it.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
port=${PORT:-8600}
work=$(mktemp -d)
chmod 755 "$work"
cd "$work" || exit
CGO_ENABLED=0 go build -C "$repository" -o "$work/bin/" ./cmd/twinstep
PATH=$work/bin:$PATH
export AWS_EC2_METADATA_DISABLED=true

descendants() {
	local child
	for child in $(pgrep --parent "$1"); do
		[ "$child" = $BASHPID ] || { descendants "$child" && echo "$child"; }
	done
}

finish() {
	local status=$?
	trap - EXIT
	set +e
	if declare -F before_exit >/dev/null; then before_exit; fi
	mapfile -t started < <(descendants $$)
	kill -KILL "${started[@]}" 2>/dev/null
	wait 2>/dev/null
	if [ $status = 0 ]; then echo "ok: $0, in $SECONDS s"; else tail -n 15 "$work"/*.log; fi
	rm -rf "$work"
	exit $status
}
trap finish EXIT

fail() { echo "FAILED: $*" >&2; exit 1; }

# eventually COMMAND... repeats the command until it succeeds, for up to two minutes.
eventually() {
	local deadline=$((SECONDS + 120))
	until "$@"; do
		((SECONDS < deadline)) || fail "waited in vain for: $*"
		sleep 0.2
	done
}

# holds FILTER COMMAND... is true if jq finds that of the array of the command's lines.
holds() { "${@:2}" --json | jq --exit-status --slurp "$1" >/dev/null; }

# start_cluster [FLAG...] runs one node, from `twinstep init` with those flags.
# shellcheck disable=SC2120 # most callers have no flags
start_cluster() {
	twinstep init keys --nodes "127.0.0.1:$port" "$@" >/dev/null
	twinstep coordinator --config keys/node-1.conf --data node-1 2>node-1.log &
	TWINSTEP_TOKEN=$(cat keys/admin.token)
	export TWINSTEP_TOKEN
}

# start_workers runs one for each of two owners.
start_workers() {
	for owner in north south; do
		twinstep owner add $owner --slots 32 >$owner.token
		twinstep worker --token-file $owner.token --data $owner --slots 2 --nice 0 2>$owner.log &
	done
}

# check_outputs BATCH FILE requires that each job of the batch is accepted, that nobody
# is blamed, and that each output is what a run on this machine gives.
check_outputs() {
	timeout 180 twinstep wait "$1"
	twinstep results "$1" --out "outputs-$1" >/dev/null
	holds 'length == 0' twinstep verdicts || fail "there is a verdict"
	jq --raw-output '[.name, .program, .steps, .input] | @tsv' "$2" | while IFS=$'\t' read -r name program steps input; do
		twinstep run --program "$program" --steps "$steps" --input "$input" --out expected >/dev/null
		cmp expected "outputs-$1/$name"
	done
}
