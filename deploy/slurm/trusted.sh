#!/usr/bin/env bash
# Rents trusted workers from Slurm while the cluster is owed trusted work, and gives them back afterwards.
#
#   twinstep owner add replayers --slots 0 >replayers.token
#   trusted.sh replayers replayers.token [OPTION...] [-- FLAG...]
#
# The options are those of sbatch, and the flags those of `twinstep worker`. Leave it running on a login
# node, with an operator's token in TWINSTEP_TOKEN. It needs jq. It keeps nothing on disk, so you can restart it.
#
# A trusted worker overrules all others. So whoever can read the owner's token, and whoever controls
# these machines, can have a wrong result accepted. Use that owner for nothing else.
set -euo pipefail

# It asks for enough nodes to do what is owed in this many seconds, but for no more than so many.
within=${TRUSTED_WITHIN:-900} max_nodes=${TRUSTED_MAX_NODES:-10}
# It looks this often, and ends a worker that has not been needed for this many seconds.
every=${TRUSTED_EVERY:-20} linger=${TRUSTED_LINGER:-300}

say() { echo "$(date +%FT%T) $*"; }
fail() { echo "trusted.sh: $*" >&2; exit 2; }
[ -r "${2-}" ] || fail "usage: trusted.sh OWNER TOKEN-FILE [OPTION...] [-- FLAG...]"
for number in "$within" "$max_nodes" "$every" "$linger"; do
	[[ $number =~ ^[1-9][0-9]*$ ]] || fail "each TRUSTED_ variable must be a whole number above 0, and not '$number'"
done
for tool in twinstep jq sbatch; do command -v $tool >/dev/null || fail "$tool is not on the PATH"; done
owner=$1 token=$(realpath "$2") name=twinstep-trusted-$1 options=()
[ -z "$(find "$token" -perm /077)" ] || fail "others could use $2 to become trusted: run chmod 600 on it"
shift 2
while (($#)) && [ "$1" != -- ]; do options+=("$1") && shift; done
flags=("${@:2}")
twinstep token >/dev/null || fail "it needs a cluster that answers, and an operator's token in TWINSTEP_TOKEN"
twinstep owner --json | jq --exit-status --slurp --arg owner "$owner" 'any(.name == $owner and .declared_slots == null)' >/dev/null ||
	fail "it needs an owner of its own, with no weight: twinstep owner add NAME --slots 0"

# The nodes must not inherit the operator's token. The worker's name says which job it belongs to.
start() {
	local worker
	worker=trusted-$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')
	env -u TWINSTEP_TOKEN sbatch "${options[@]}" --nodes 1 --no-requeue --job-name "$name" --comment "$worker" \
		"$(dirname "$0")/workers.sbatch" "$token" --idle-exit "$((linger + 2 * every))s" "${flags[@]}" --name "$worker"
}

# This reads our jobs, the workers and the batches, and prints what to do.
# shellcheck disable=SC2016 # the variables are jq's
decide='
	($workers | map(select(.owner == $owner))) as $ours
	| [inputs | split(" ") | .[2] as $name | {id: .[0], state: .[1], worker: ($ours | map(select(.name == $name)) | first)}] as $jobs
	| ($jobs | map(select(.worker.reason != "drained"))) as $live
	| ($batches | map(.trusted_hours_owed // 0) | add // 0) as $hours
	| ($batches | any((.trusted_jobs_waiting // 0) > 0)) as $waiting
	# The coordinators see to a small debt themselves. If it stands still, they cannot.
	| ($hours * 3600 / $within | if $hours == $before then ceil else floor end) as $slots
	# Until a worker has shown how large a node is, it asks for one.
	| ($jobs | map(.worker.slots // 0) | max // 0) as $size
	| ([if $size > 0 then $slots / $size | ceil else $slots, 1 end, $max] | min) as $wanted
	| "owed \($hours)",
	  ($live[].worker | select(. and .slots > 0 and .state != "barred" and (.trusted | not)) | "\(if .lost_trust then "replace" else "trust" end) \(.name)"),
	  (($ours | map(select(.slots == 0 and .state != "barred").name)) - [$jobs[].worker.name] | "remove \(.[])"),
	  if $wanted < ($live | length) then
		$live | sort_by(.state != "PENDING", .worker.running)[:length - $wanted][]
		| if .worker then "drain \(.worker.name)" else "cancel \(.id)" end
	  else
		"needed",
		# A few long runs can be many hours, and more nodes would not shorten those. So each must lack room for another such run.
		# One that has runs and leaves other jobs waiting lacks the memory or the disk.
		(select(all($live[].worker; . == null or .slots == 0 or .running_slots * (.running + 1) > .slots * .running or $waiting and .running > 0))
		# A drained worker keeps its node until its runs end.
		| range([$wanted - ($live | length), $max - ($jobs | length)] | min) | "start")
	  end'

needed_at=$SECONDS hours=0
adjust() {
	local jobs workers batches plan verb what
	# Workers are listed first, so that one whose job is not listed is truly over.
	workers=$(twinstep workers --json) && batches=$(twinstep status --json) &&
		jobs=$(squeue --me --noheader --name "$name" --format '%i %T %k') &&
		plan=$(printf %s "$jobs" | jq --null-input --raw-input --raw-output --arg owner "$owner" --argjson within "$within" --argjson max "$max_nodes" \
			--argjson before "$hours" --slurpfile workers <(echo "$workers") --slurpfile batches <(echo "$batches") "$decide") || return
	while read -r verb what; do
		case $verb in
		trust) twinstep workers trust "$owner/$what" ;;
		# One that has lost its trust may have been refuted, and must not replay its own results.
		replace) twinstep workers drain "$owner/$what" ;;
		remove) twinstep workers remove "$owner/$what" ;;
		owed) hours=$what ;;
		needed) needed_at=$SECONDS ;;
		start) say "$hours hours of trusted work are owed" && start ;;
		# A drained worker finishes its runs, delivers them, and exits when it has been idle.
		drain) ((SECONDS - needed_at < linger)) || twinstep workers drain "$owner/$what" ;;
		cancel) ((SECONDS - needed_at < linger)) || scancel "$what" ;;
		esac </dev/null
	done <<<"$plan"
}

while true; do
	adjust || say "something failed; trying again in $every s"
	sleep "$every"
done
