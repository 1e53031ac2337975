# shellcheck shell=bash
# Runs the functions of steps.sh side by side. A step that fails does not stop the others, and `report` then fails.

scratch=$(mktemp -d)
chmod 755 "$scratch"
mkdir "$scratch/steps"
groups=() # the process groups of the lanes that are running

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo env "PATH=$PATH" "$@"; fi; }

clean_up() {
	for group in "${groups[@]}"; do kill -- "-$group" 2>/dev/null || true; done
	as_root rm -rf "$scratch"
}
trap clean_up EXIT

strictly() { (set -e; "$1") </dev/null >"$2" 2>&1; }

# take STEP... runs each step that no other lane has taken, and prints its seconds, and those of the processor.
take() {
	local step record status began TIMEFORMAT='%0R %0U %0S' elapsed user system
	for step; do
		record=$scratch/steps/$step began=$SECONDS
		mkdir "$record" 2>/dev/null || continue
		set +e # inside a condition, the step would not stop at its first failure
		{ time strictly "$step" "$record/log"; } 2>"$record/time"
		status=$?
		set -e
		read -r elapsed user system < <(tail -n 1 "$record/time")
		((status != 0)) || touch "$record/passed"
		[ -z "${CI_LOGS:-}" ] || install -D -m 644 "$record/log" "$CI_LOGS/$step"
		printf '%-6s %-32s from %4d s, took %4d s, and %5d s of the processor\n' "$( ((status == 0)) && echo ok || echo FAILED)" "$step" "$began" "$elapsed" $((user + system))
	done
}

# lane CORES STEP... takes steps in the background, on those cores alone.
lane() {
	set -m # gives it a process group, so that clean_up can end all that it has started
	{
		taskset --pid --cpu-list "$1" "$BASHPID" >/dev/null
		take "${@:2}"
	} &
	set +m
	groups+=($!)
}

# idle_lane STEP... is for steps that only compute. It gets just the time that no other lane wants, so it cannot starve a test that has timeouts.
idle_lane() {
	set -m
	{
		chrt --idle --pid 0 "$BASHPID" || renice -n 19 -p "$BASHPID"
		export GOGC=400 # their heaps are small, and so is the compiler's
		take "$@"
	} &
	set +m
	groups+=($!)
}

# share_cores prints the cores of each lane, one list on a line. A lane has at least eight, or all that there are.
share_cores() {
	local range cores=() lanes lane
	for range in $(taskset --pid --cpu-list $$ | sed 's/.*: //; y/,/ /'); do mapfile -t -O ${#cores[@]} cores < <(seq "${range%-*}" "${range#*-}"); done
	lanes=$((${#cores[@]} < 16 ? 1 : ${#cores[@]} / 8))
	for ((lane = 0; lane < lanes; lane++)); do
		printf '%s\n' "${cores[@]}" | awk -v lane=$lane -v lanes=$lanes -v all=${#cores[@]} 'int((NR - 1) * lanes / all) == lane' | paste -sd,
	done
}

await_lanes() {
	for group in "${groups[@]}"; do wait "$group" || true; done # report finds the steps that a dead lane has left
	groups=()
}

all_passed() { local step; for step; do [ -e "$scratch/steps/$step/passed" ] || return 1; done; }

# report STEP... prints what the steps could not test, and the output of each that has not passed. It fails if there is one.
report() {
	local step failed=()
	for step; do
		all_passed "$step" && continue
		failed+=("$step")
		printf '\n== %s\n' "$step"
		cat "$scratch/steps/$step/log" || true
	done
	grep -h 'NOT TESTED\|known bug ' "$scratch"/steps/*/log || true
	((${#failed[@]} == 0)) || echo "FAILED: ${failed[*]}"
	echo "steps: $(($# - ${#failed[@]})) passed, ${#failed[@]} failed"
	((${#failed[@]} == 0))
}
