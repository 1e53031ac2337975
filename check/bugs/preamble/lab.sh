# shellcheck shell=bash
# For scripts that play a lab: an empty folder, and a cluster of one node with two honest workers.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"

enter_lab
twinstep init "$scratch/keys" --nodes 127.0.0.1:7410 >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$scratch/keys/node-1.conf" --data "$scratch/node" 2>"$scratch/node.log" &
TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token")
export TWINSTEP_TOKEN
for owner in a b; do
	token=$(twinstep owner add $owner --slots 2 2>/dev/null) || exit 2
	TWINSTEP_TOKEN=$token twinstep worker --name $owner --data "$scratch/$owner" --slots 2 --nice 0 2>"$scratch/$owner.log" &
done

# ts runs twinstep with few variables, and leaves what it says in $scratch/log.
ts() {
	env -i PATH="$PATH" HOME="$HOME" XDG_STATE_HOME="$XDG_STATE_HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" \
		timeout -s KILL ${patience:-240} twinstep "$@" </dev/null >"$scratch/log" 2>&1
}
