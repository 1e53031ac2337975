#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A cluster has two parties, as in the README. One machine flips a bit, so its earlier result is recalled. The operator reinstates it.
# The node's own slot is idle and could make that run, so the earlier batch must become whole again by itself. With CONTROL=1 no bit flips. Needs jq.
. "$here/common.bash"
cluster; hire ada; hire bob
send mon "$(ocean 1)" --wait
[ -n "${CONTROL:-}" ] || { fire ada; hire ada flip:step=200000; }
send tue "$(ocean 2)"
if [ -z "${CONTROL:-}" ]; then
	within 60 named ada || unsure "the flip was not found"
	fire ada; ts workers reinstate ada/w >said 2>&1 || unsure "$(cat said)"; hire ada
fi
whole() { limit=20 ts wait mon >said 2>&1; }
within 60 whole && good "mon is whole"
why=$(grep -m1 blocked said)
ts audit mon >/dev/null 2>&1; whole
bad "after a minute: $why. After an audit by hand, wait exits $?"
