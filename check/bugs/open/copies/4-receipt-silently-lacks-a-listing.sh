#!/bin/bash
# The only copy of an output is cut short. A receipt that is then given with status 0 must vouch for the saved file. CONTROL=1 damages nothing.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; here=$here/../bytes; . "$here/common.bash"
found 1; worker a; worker b; online a b || unsure "no workers"; add_bulk
jobs_of 1 1 3 >mon.jsonl; ts submit mon.jsonl --batch mon --out first >said 2>&1 || unsure submit
[ -n "${CONTROL:-}" ] || truncate -s 1500000 "$(copies 1 +2500k)" || unsure "no copy"
limit=20 ts receipt mon >receipt 2>said || good "it says that it cannot: $(head -n 1 said)"
cat said; pin=$(grep -oE '[0-9a-f]{64}' said | tail -n 1)
rm first/1/std*; ts verify receipt --ca $pin --outputs first; echo "part: $?"
ts verify receipt --ca $pin --output first >/dev/null 2>&1; whole=$?
ts verify receipt --ca $pin --output first/1/out.bin >verdict 2>&1 && good "the receipt vouches for the file"
bad "receipt exits 0; verify exits $? for the true file, and $whole for the folder: $(tail -n 2 verdict | xargs -0)"
