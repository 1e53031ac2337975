#!/bin/bash
# Plays scenarios on real processes, and judges each record by the promises in PROMISES.md.
#
#   run.sh BINARY FOLDER [--seed N] [SCENARIO[+control]...]
#
# Call it as root. Every user must be able to reach FOLDER, and no scenario is played twice in it.
# With no scenario it plays all but a few (see README.md), AT_ONCE (3) at a time, and then shows that each rule can fail.
# It exits 0 if every rule held, 1 if one was broken, and 2 if it could not tell.
# ONLY=RULE,... judges by those rules of rules.py alone. KEEP=1 keeps the disks.
set -u
if [ $# -lt 2 ] || [ "$(id -u)" != 0 ]; then sed -n '2,9s/^# \?//p' "$0" >&2 && exit 2; fi
kit=$(dirname "$(realpath "$0")") binary=$(command -v "$1") dir=$(realpath -m "$2") seed=1
shift 2
if [ "${1-}" = --seed ]; then seed=$2; shift 2; fi
export PYTHONDONTWRITEBYTECODE=1 PRIVATE_NETWORK=yes
umask 022
ulimit -c 0 # some jobs crash on purpose

loads=$(python3 "$kit/scenarios.py") all=$(($# == 0))
read -ra names <<<"${*:-$loads $(python3 "$kit/play.py") lost_input+control drop_in_backup+control mute+control false_exit+control late_paused+control}"
mkdir -p "$dir"
cmp -s "$binary" "$dir/twinstep" || install -m 755 "$binary" "$dir/twinstep" || exit 2
for name in "${names[@]}"; do mkdir "$dir/$name" || exit 2; done

# Each scenario has its own network, mounts and process ids, so nothing that it starts can outlive it.
play() {
	local player=play.py
	[[ " $loads " != *" $1 "* ]] || player=scenarios.py
	timeout --foreground -s KILL 2400 unshare --net --pid --mount-proc --kill-child \
		python3 "$kit/$player" "$dir/twinstep" "$dir/$1" "$seed" "$1"
	[ -n "${KEEP-}" ] || rm -rf "${dir:?}/$1"/{disks,lab,backup.tar}
}
for name in "${names[@]}"; do
	while [ "$(jobs -rp | wc -l)" -ge "${AT_ONCE:-3}" ]; do wait -n; done
	play "$name" &
done
wait

python3 "$kit/rules.py" ${ONLY:+--only "$ONLY"} "${names[@]/#/$dir/}"
status=$?
[ -z "${ONLY-}" ] || exit $status

sound=()
for name in "${names[@]}"; do
	[[ " $loads " = *" $name "* ]] || continue
	echo "== $name, by check.py"
	if python3 "$kit/check.py" "$dir/$name"; then sound+=("$dir/$name"); else status=1; fi
done
if [ ${#sound[@]} -gt 0 ]; then python3 "$kit/doctor.py" "${sound[@]}" || status=$((status ? status : 2)); fi
if [ $all = 1 ]; then python3 "$kit/spoil.py" "${names[@]/#/$dir/}" || status=$((status ? status : 2)); fi
exit $status
