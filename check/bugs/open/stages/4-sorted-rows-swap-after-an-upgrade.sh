#!/bin/bash
# 88c8937c saved Monday. The table is sorted, and an argument has the date. CONTROL=1: it is not sorted.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
printf '#!/bin/sh\necho $1 >>restart; cat restart\n' | script run.sh; unset TWINSTEP_TOKEN
printf '%s\n' site oslo rome lima >../t.csv
TWINSTEP=$(command -v twinstep-88c8937c) must --out ../mon --table ../t.csv -- ./run.sh '{site}' mon
[ -n "$control" ] || printf '%s\n' site lima oslo rome >../t.csv
try --out ../tue --after ../mon --table ../t.csv -- ./run.sh '{site}' tue; refusal 'column "name"'
grep -q lima ../tue/1/restart && bad "exit 0, and member 1 has the history: $(xargs <../tue/1/restart)"
good "each site went on from its own restart"
