#!/usr/bin/env bash
# Runs examples/snakemake against a cluster. It needs Debian's snakemake and jq.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

workflow=(snakemake --snakefile "$repository/examples/snakemake/Snakefile" --cores 1 --nolock --rerun-incomplete)
export XDG_CACHE_HOME=$work/cache
start_cluster

# With no workers it waits, and is killed while it does.
setsid "${workflow[@]}" >killed.log 2>&1 &
killed=$!
eventually holds 'length == 1' twinstep status
kill -KILL -- -$killed
wait $killed 2>/dev/null || true

start_workers
timeout 120 "${workflow[@]}" >again.log 2>&1
[ "$(wc -l <summary.tsv)" = 8 ] || fail "the summary lacks members"
od --skip-bytes=32 --format=f4 --width=4 --address-radix=n --output-duplicates states/seed=1 |
	awk -v given="$(awk '$1 == "seed=1" { print $2 }' summary.tsv)" '{ sum += $1; squares += $1 * $1 }
		END { ratio = given / sqrt(squares / NR - (sum / NR) ^ 2); exit !(ratio > 0.999 && ratio < 1.001) }' ||
	fail "the summary does not give the spread of the first member's fields"
holds 'length == 1' twinstep status || fail "the second run made another batch"
check_outputs "$(twinstep status --json | jq --raw-output .batch)" jobs.jsonl
diff --recursive --exclude '.*' states outputs-*

timeout 120 "${workflow[@]}" --config members=3 >other.log 2>&1
[ "$(wc -l <summary.tsv)" = 3 ] || fail "the summary is still that of the first ensemble"
