#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A worker lies in an executable's job and never answers. The lab cancels the batch while the witness runs. The liar must still be named.
# With CONTROL=1 there is no cancel. Needs gcc and jq.
. "$here/common.bash"
cluster; add_model -DREAD
hire eve mute:step=50
send mon "$(model 1 20000000)"
within 90 attempt mon eve .root || unsure "eve has not committed"
hire ada; hire bob
audited() { [ "$(of mon '.accepted + .open_recalls')" = 2 ]; }
within 120 audited || { named eve && good "eve is named with no audit"; unsure "no witness was sought"; }
[ -n "${CONTROL:-}" ] || ts cancel mon >/dev/null 2>&1
within 100 named eve && good "eve is named"
bad "after 100 s eve has only $(ts job mon a --json | jq -c '.attempts[0].refuted'), and is $(ts workers --json | jq -r 'select(.owner == "eve") | .state')"
