#!/usr/bin/env bash
export PROJECT=${PROJECT:-$PWD}
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A typo in one row makes its member run for hours. The lab interrupts `exec`, corrects the row, and repeats the command.
# With CONTROL=1 the typo makes it run for seconds. Needs gcc and jq.
. "$here/common.bash"
cluster; for o in ada bob; do ts owner add $o --slots 3 >$o.token 2>/dev/null; flags="--slots 3" worker $o; done; online ada bob || unsure "no workers"
mkdir lab; cd lab; build_model
table() { printf 'name,seed,days\na,1,10\nb,2,10\nc,3,%s\n' "$1" >../members.csv; }
run() { lab --out runs --table ../members.csv -- ./model '{seed}' 1000000 '{days}'; }
[ -z "$control" ] && table 10000000 || table 6000
limit=12 run; [ $? = 124 ] || unsure "exec was not interrupted: $(tail -3 ../said)"
batch=$(ts status --json | jq -r .batch)
two() { [ "$(of "$batch" .accepted)" -ge 2 ]; }; within 60 two || unsure "a and b have not ended"
table 10
limit=90 run; status=$?
[ $status = 124 ] && [ "$(ts status --json | wc -l)" = 1 ] && bad "after 90 s exec has saved nothing ($(ls runs | wc -l) folders) and has not submitted the corrected row. It says: $(tr '\n' ' ' <../said | cut -c-400)"
[ $status = 0 ] && [ -s runs/c/stdout ] || unsure "exec exits $status: $(tail -3 ../said)"
good "exec has run the corrected row"
