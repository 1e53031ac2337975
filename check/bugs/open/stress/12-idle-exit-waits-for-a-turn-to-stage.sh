#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# The only batch is paused, with one job left. Six workers with --idle-exit 10s must leave. With CONTROL=1 its input is too small to be staged.
. "$here/common.bash"
cluster; add_model model --memory-mib 16 --disk-mib 1
size=2MB; [ -z "${CONTROL:-}" ] || size=200kB
noise grid $size; send mon < <(job a model 1000 grid); ts pause mon >/dev/null 2>&1 || unsure "cannot pause"
sleep 2; owner ada 6; for i in 1 2 3 4 5 6; do machine ada w$i --idle-exit 10s; done
gone() { left=(); for w in "${!pid[@]}"; do ! kill -0 ${pid[$w]} 2>/dev/null || left+=("$w"); done; [ ${#left[@]} = 0 ]; }
within 60 gone && good "all have left"
bad "after a minute with no work, ${#left[@]} of 6 are still there: $(for w in "${left[@]}"; do ts worker status --data $w --json | jq -r .reason; done | sort | uniq -c)"
