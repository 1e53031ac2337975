#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A silent liar is refuted in an executable's job. Two other cheats then go wrong in one step, so the job ends as both-wrong.
# The silent one must be named too, since a trusted worker is idle. With CONTROL=1 the other two are honest. Needs gcc and jq.
. "$here/common.bash"
cluster; add_model -DREAD; trusted drain
hire eve mute:step=5
send mon "$(model 1)"
within 90 attempt mon eve .root || unsure "eve has not committed"
lie=lie:step=50,rate=1; [ -z "${CONTROL:-}" ] || lie=lie:rate=0
weigh 0 eve; hire ada $lie,seed=1
within 90 attempt mon eve .refuted || unsure "eve was not refuted"
quiet() { [ "$(of mon .open_disputes)" = 0 ]; }
within 90 quiet || unsure "her dispute is still open"
trusted reinstate; hire bob $lie,seed=2
limit=60 ts wait mon >/dev/null 2>&1
[ -n "${CONTROL:-}" ] || [ "$(of mon .both_wrong)" = 1 ] || unsure "the job is not both-wrong: $(ts job mon a)"
within 80 named eve && good "eve is named"
bad "after 80 s eve has only $(ts job mon a --json | jq -c '.attempts[0].refuted'), and is $(ts workers --json | jq -r 'select(.owner == "eve") | .state')"
