#!/usr/bin/env bash
# An input is lost, and a directory takes its name. CONTROL=1 puts the file back instead.
set -u
. check/bugs/preamble/nodes.sh
init 1; start_all
mkdir m; echo 'int main(void) { return 0; }' >m/m.c; (cd m; cc m.c -o m && ts program add m --jail-only -- ./m) >add.log 2>&1 || unsure "no program"
head -c 100K /dev/urandom >big; echo '{"name":"j","program":"m","input_file":"big"}' >mon.jsonl; ts submit mon.jsonl --batch mon >/dev/null 2>&1 || unsure "no batch"
ts backup night.tar >/dev/null || unsure "no backup"; d=$(sha256sum big | cut -c1-64); blob=n1/blobs/${d:0:2}/$d; rm "$blob"
ts backup night.tar 2>/dev/null; within ${patience:-60} grep -q 'blob is lost' n1.log || unsure "not lost"
if [ -n "${CONTROL:-}" ]; then cp big back; else mkdir back; fi
mv back "$blob"; within 30 eval '! serving 1' || fine "the node is ready"
within ${unhealed:-20} serving 1 && fine "the node is ready again"; ts cluster status
[ "$(state 1)" = recovering ] || unsure "the node does not answer"
bug "the node stays recovering for a directory under the name of a lost blob"
