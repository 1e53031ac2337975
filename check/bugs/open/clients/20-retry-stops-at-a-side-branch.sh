#!/usr/bin/env bash
export PROJECT=${PROJECT:-$PWD}
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Nights 2 and 3 go on from night 1, which gets an alarm. A plot was made of night 1's folder too. With CONTROL=1 there is no plot. Needs gcc and jq.
. "$here/common.bash"
cluster; hire bonnie lie:seed=7,step=5; hire clyde lie:seed=7,step=5; mkdir lab; (cd lab; build_model) || exit 2
run() { (cd lab; lab "$@") || unsure "$(tail -3 said)"; latest=$(ts status --json | jq -r .batch | tail -1); }
run --out n1 --function advance --jail-only --memory-mib 16 -- ./model '{1..2}'; first=$latest
fire bonnie clyde; hire ada; hire bob
[ -n "$control" ] || run --out plot --literal --file in=n1 -- sh -c 'cat in/*/restart'
run --out n2 --after n1 --take restart -- ./model '{1..2}'
run --out n3 --after n2 --take restart -- ./model '{1..2}'
ts audit "$first" >said 2>&1; is "$latest" .alarms 2 || unsure "no alarm: $(cat said)"
for try in 1 2; do ts retry "$first" --wait >retried 2>&1; status=$?; done
ts wait "$latest-retry" >said 2>&1 || { grep -q 'no batch' said || unsure "$(cat said)"; bad "retry exits $status twice, and never reaches nights 2 and 3: $(grep ^twinstep: retried)"; }
mkdir true; (cd true; for night in 1 2 3; do ../lab/model 1 >stdout; done)
ts results "$latest-retry" --out again >said 2>&1 && cmp -s true/stdout again/1/stdout || unsure "the retry of night 3 is not right"
good "night 3 has been made good"
