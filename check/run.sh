#!/bin/bash
# Plays the scenarios on this machine, judges each record, and then shows that the checker can fail.
#
#   run.sh BINARY DIR [--seed N] [SCENARIO...]
#
# DIR must be new. It exits 0 only if every promise held.
set -eu
[ $# -ge 2 ] || { sed -n '2,6s/^# \?//p' "$0" >&2; exit 2; }
kit=$(dirname "$(realpath "$0")") binary=$1 dir=$(realpath -m "$2") seed=1
shift 2
if [ "${1-}" = --seed ]; then seed=$2; shift 2; fi
[ $# -gt 0 ] || set -- storm parties colluders restore commands steering doubts

umask 022
ulimit -c 0 # some jobs crash on purpose
export PYTHONDONTWRITEBYTECODE=1
mkdir -p "$(dirname "$dir")"
mkdir "$dir"
install -m 755 "$binary" "$dir/twinstep"

private=(unshare --net env PRIVATE_NETWORK=yes)
if [ "$(id -u)" != 0 ] || ! "${private[@]}" true; then
	echo "Without root and a network namespace, no link can be cut. Those faults are left out." >&2
	private=()
fi

status=0
for scenario; do
	echo "== $scenario, seed $seed"
	"${private[@]}" python3 "$kit/scenarios.py" "$dir/twinstep" "$dir/$scenario" "$seed" "$scenario" || status=1
	if python3 "$kit/check.py" "$dir/$scenario"; then
		rm -rf "$dir/$scenario"/{disks,lab,backup.tar}
		passed+=("$dir/$scenario")
	else
		status=1
	fi
done
echo "== doctored records"
python3 "$kit/doctor.py" "${passed[@]}" || status=1
exit $status
