#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
# An output of 120 MB goes straight to the bucket, and the lab can fetch it. The node's disk has 100 MiB. Then two bytes of the object rot.
# The output must be computed again. With CONTROL=1 the node's disk has 400 MiB.
store; if [ -n "${CONTROL:-}" ]; then disk 1 400m; else disk 1 100m; fi
found 1 --bucket http://127.0.0.1:9000/lab; worker a; worker b; online a b || unsure "no workers"; add_bulk 200
jobs_of 1 1 120 >mon.jsonl; ts submit mon.jsonl --batch mon --out first >said 2>&1 || unsure "mon: $(tail -1 said)"
flip "$(find store -type f -size +100M ! -path '*/incoming/*' ! -path '*/.*')" 5000000 || unsure "no object"
mended() { limit=70 ts results mon --out second >said 2>&1 && cmp -s first/1/out.bin second/1/out.bin; }
within 120 mended && good "the output has been computed again"
[ -z "$(stopped)" ] || unsure "the node has stopped"
limit=20 ts wait mon >/dev/null 2>&1
bad "the output cannot be had, and wait exits $?. report says: $(ts report mon | head -1)"
