# shellcheck shell=bash
# Every script begins with this file, or with one beside it that includes it. Run a script as root, from the project's root,
# with twinstep on the PATH. It exits 1 if its bug shows, 0 if not, and 2 if it cannot tell. KEEP=DIR keeps its logs.

# With namespaces of its own, a script can reach and signal nothing else, and nothing that it starts outlives it.
if [ -z "${PRIVATE:-}" ]; then
	PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"
fi
ip link set lo up || exit 2

root=$PWD here=$(realpath "$(dirname "${BASH_SOURCE[0]}")") scratch=$(mktemp -d)
cd "$scratch" || exit 2
export XDG_STATE_HOME=$scratch/state
unset TWINSTEP_TOKEN

finish() {
	exec 2>/dev/null
	kill -9 $(jobs -p)
	wait
	[ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp "$scratch"/*log "$KEEP"; }
	cd /
	rm -rf "$scratch"
}
trap finish EXIT

bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
unsure() { [ ! -f "$scratch/log" ] || cat "$scratch/log"; echo "COULD NOT TELL: $*"; exit 2; }

# Unless TWINSTEP_TEST_STRICT is set, a wait for what must happen is as long as in internal/testbed/local/patience.go.
# One that shows a bug by running out ends before any timer of the node's could heal that.
[ -n "${TWINSTEP_TEST_STRICT:-}" ] || patience=900 unhealed=280

# within SECONDS COMMAND... repeats the command until it succeeds.
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }

# enter_lab goes to an empty folder, as a user with an empty home.
enter_lab() { mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2; export HOME=$scratch/home; }
