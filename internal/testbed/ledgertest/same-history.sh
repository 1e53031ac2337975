#!/usr/bin/env bash
# Checks that the working tree makes the same ledgers as a commit does. Use it on a change that only moves code.
#
#	internal/testbed/ledgertest/same-history.sh [--plans] [COMMIT [SEEDS]]
#
# It records every entry and upgrade of the commit's ledger tests and of simulated nights of each kind, and plays those on
# both ledgers. The store must be the same, byte for byte, after each. So the tests and the scheduler may differ. With
# --plans, the working tree must also make the same entries in those nights, which checks the scheduler and the queries.
#
# A commit's recordings stay in $TMPDIR/twinstep-histories until you delete them, so only the first check against it is slow.
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
plans=
if [ "${1:-}" = --plans ]; then
	plans=1
	shift
fi
commit=$(git rev-parse --short "${1:-HEAD}") seeds=${2:-200}
kept=${TMPDIR:-/tmp}/twinstep-histories/$commit-$seeds
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export GOGC=400

# record FOLDER ARGUMENTS runs some tests, and keeps their recordings.
record() {
	mkdir -p "$1"
	TWINSTEP_RECORDINGS=$1 go test -trimpath -count=1 -timeout 0 "${@:2}" >"$scratch/log" || { cat "$scratch/log" >&2; return 1; }
}
record_nights() { record "$1" -run NightsOfEveryKind ./internal/testbed/sim -history "$seeds"; }
build() { go build -trimpath -o "$1" ./internal/testbed/ledgertest/replay; }

if [ ! -e "$kept/done" ]; then
	rm -rf "$kept"
	mkdir -p "$kept" "$scratch/tree"
	git archive "$commit" | tar -x -C "$scratch/tree"
	(
		cd "$scratch/tree"
		build "$kept/replay"
		record_nights "$kept/nights"
		record "$kept/tests" -run . -skip 'KnownBug|TestSearchEveryOrder' ./internal/protocol/ledger -entry-seeds "$seeds"
	)
	for part in tests nights; do
		"$kept/replay" "$kept/$part" >"$kept/$part.txt"
	done
	touch "$kept/done"
fi

build "$scratch/replay"
for part in tests nights; do
	"$scratch/replay" "$kept/$part" | comm -23 "$kept/$part.txt" - >"$scratch/differ"
	if [ -s "$scratch/differ" ]; then
		name=$(sort -n -k2 "$scratch/differ" | awk 'NR == 1 { print $1 }')
		echo "$(wc -l <"$scratch/differ") of the $(wc -l <"$kept/$part.txt") histories of $part differ. The shortest is $name:"
		diff -U 12 -F '^step' <("$kept/replay" "$kept/$part" "$name") <("$scratch/replay" "$kept/$part" "$name") | head -n 60 | cut -c -400 || true
		echo "To read it all: go run ./internal/testbed/ledgertest/replay $kept/$part $name"
		exit 1
	fi
done
awk '{ steps += $2 } END { print "all " NR " histories are the same, after each of their " steps " steps" }' "$kept/tests.txt" "$kept/nights.txt"

if [ -n "$plans" ]; then
	record_nights "$scratch/nights"
	"$scratch/replay" "$scratch/nights" | comm -23 "$kept/nights.txt" - >"$scratch/differ"
	echo "$(wc -l <"$scratch/differ") of the $(wc -l <"$kept/nights.txt") nights have other entries"
	[ ! -s "$scratch/differ" ]
fi
