#!/usr/bin/env bash
# Checks that the working tree makes the same ledgers as a commit does, from the same seeds. It compares the whole store
# after every entry, in simulated nights of each kind and in runs of random entries. Use it on a change that only moves code.
#
#	internal/testbed/ledgertest/same-history.sh [COMMIT [SEEDS]]
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
commit=${1:-HEAD} seeds=${2:-200}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

histories() {
	GOGC=400 go test -trimpath -count=1 -v -run 'TestHistor' ./internal/protocol/ledger ./internal/testbed/sim -history "$seeds" >"$scratch/log" ||
		{ cat "$scratch/log" >&2; return 1; }
	grep '^history ' "$scratch/log" | sort -V
}

mkdir "$scratch/tree"
git archive "$commit" | tar -x -C "$scratch/tree"
(cd "$scratch/tree" && histories) >"$scratch/before"
histories >"$scratch/after"
diff "$scratch/before" "$scratch/after"
echo "all $(wc -l <"$scratch/after") histories are the same"
