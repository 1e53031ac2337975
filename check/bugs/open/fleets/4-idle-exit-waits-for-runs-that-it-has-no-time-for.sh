#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# bob's worker has 100 s left, and the runs take many minutes. Two other parties make them. With CONTROL=1 it has no time limit, and lacks the disk instead.
cluster; owner ada 8; owner eve 8; machine ada w; machine eve w
send mon < <(for i in {1..20}; do ocean j$i 4000000 128 $i; done)
within 60 fleet 'any(.running > 0)' || unsure "no run"
machine bob w --idle-exit 5s $([ -n "${CONTROL:-}" ] && echo --disk 100MB || echo --time-limit 100s)
gone() { ! kill -0 ${pid[bob-w]} 2>/dev/null; }
within 60 gone && good "it left: $(tail -1 bob-w.log)"
ts worker status --data bob-w --json >said; jq -e '.running + .queued + .kept + .runs == 0' said >/dev/null || unsure "it got work: $(cat said)"
bad "with --idle-exit 5s it is still there after 60 s with no work: $(jq -r .reason said)"
