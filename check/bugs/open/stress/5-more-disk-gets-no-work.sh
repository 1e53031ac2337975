#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A job with the default limits runs on workers with --disk 3.55GB (CONTROL=1). So it must run on workers with 3.8GB.
. "$here/common.bash"
disk=3.8GB; [ -z "${CONTROL:-}" ] || disk=3.55GB
cluster; for o in ada bob; do machine $o w --disk $disk; done
add_model model
send mon < <(job a model 1000)
limit=60 ts wait mon >/dev/null 2>&1 && good "it is accepted"
waiting=$(of mon .waiting)
for o in ada bob; do machine $o smaller --disk 3.55GB; done
limit=60 ts wait mon >/dev/null 2>&1 || unsure "it does not run on smaller workers either: $(ts status)"
bad "it ran only on workers with less disk. Of those with $disk, status said: $waiting"
