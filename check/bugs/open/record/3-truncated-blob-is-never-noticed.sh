#!/bin/bash
# The only copy of an output of 3 MB loses its last 4 KiB. A download must have it found lost, and computed again.
# With CONTROL=1 those bytes are overwritten instead, and the length stays.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/three.bash"
cluster; worker a; worker b; online a b || unsure workers
add_mix
echo '{"name":"j","program":"mix","args":["1","8","3000000","0"]}' >mon.jsonl
ts submit mon.jsonl --batch mon --out first >log 2>&1 || unsure "$(cat log)"
blob=$(find n1/blobs/?? -type f -size +2500k); [ -f "$blob" ] || unsure "no blob"
truncate -s -4096 $blob
[ "${CONTROL:-}" != 1 ] || truncate -s +4096 $blob
for try in 1 2 3 4 5 6; do
	ts results mon --out again --timeout 10s >log 2>&1 && diff -r first/j again/j && good "the output came back, at try $try"
	ts wait mon >/dev/null 2>&1; waited=$?
	sleep 8
done
bad "after six downloads in $SECONDS s the output is neither back nor called lost; wait exits $waited; $(ts report mon | head -1); results: $(tail -1 log)"
