#!/usr/bin/env bash
# The node runs as a user of its own. An input is lost, and root puts it back from a backup without the chown. CONTROL=1: with it.
set -u
. check/bugs/preamble/nodes.sh
chmod 755 .; cp "$(command -v twinstep)" tw; init 1; mkdir n1; chown -R 4321 keys n1
start() { XDG_STATE_HOME=$scratch/keys setpriv --reuid 4321 --regid 4321 --clear-groups ./tw coordinator --config keys/node-1.conf --data n1 >>n1.log 2>&1 & pid[1]=$!; }
start_all
mkdir m; echo 'int main(void) { return 0; }' >m/m.c; (cd m; cc m.c -o m && ts program add m --jail-only -- ./m) >add.log 2>&1 || unsure "no program"
head -c 100K /dev/urandom >big; echo '{"name":"j","program":"m","input_file":"big"}' >mon.jsonl; ts submit mon.jsonl --batch mon >/dev/null 2>&1 || unsure "no batch"
ts backup night.tar >/dev/null || unsure "no backup"; d=$(sha256sum big | cut -c1-64); rm "n1/blobs/${d:0:2}/$d"
ts backup night.tar 2>/dev/null; within ${patience:-60} grep -q 'blob is lost' n1.log || unsure "not lost"
tar -xf night.tar "blobs/$d"; [ -z "${CONTROL:-}" ] || chown 4321 "blobs/$d"; mv "blobs/$d" "n1/blobs/${d:0:2}/"; sleep 3
within ${unhealed:-20} serving 1 && fine "the node is ready"; ts cluster status
bug "the node stays recovering, and says that it is handing on a blob that it cannot open"
