#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A silent liar goes first, and another cheat checks it. While their dispute waits, honest Bob runs the job. No trusted worker may work.
# Honest Cy joins ten seconds later. The job must be accepted, and Bob must not repeat it more than once.
# With CONTROL=1 the first liar answers. Needs gcc and jq.
. "$here/common.bash"
cluster; add_model -DREAD; trusted drain
kind=mute; [ -z "${CONTROL:-}" ] || kind=lie
hire eve $kind:step=5
send mon "$(model 1)"
within 60 attempt mon eve .root || unsure "eve has not committed"
hire ada lie:step=50,seed=1
found() { attempt mon eve .refuted || named eve; }
within 60 found || unsure "eve was not refuted"
hire bob; sleep 10; hire cy
limit=200 ts wait mon >/dev/null 2>&1; status=$?
runs=$(ts job mon a --json | jq -c '.attempts | group_by(.owner) | map({(.[0].owner): length}) | add')
[ $status = 0 ] && [ "$(jq .bob <<<"$runs")" -le 2 ] || bad "wait exits $status after the runs $runs: $(ts results mon --json 2>/dev/null | jq -r '.outcome + " " + .reason') $(of mon '.waiting // ""')"
good "accepted after the runs $runs"
