#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# trusted.sh may rent one node. It drains that node's worker in mid-run, since less is owed than one slot does in 15 minutes. The rest then stands still.
# With CONTROL=1 it lingers for longer, and so has not drained the worker.
slurm 3 1; cluster
owner north 64; owner south 64; machine north w; machine south w
ts workers drain referee/node-1 >/dev/null
(umask 077; owner replayers 0)
send night --trusted-share 1 < <(for i in {1..8}; do ocean j$i 30000 128 $i; done)
made() { [ "$(jq -s 'map(.runs) | add' {north,south}-w/status.json)" -ge 8 ]; }
within 200 made || unsure "too slow: $(ts status)"
TRUSTED_MAX_NODES=1 TRUSTED_EVERY=1 TRUSTED_LINGER=$([ -n "${CONTROL:-}" ] && echo 300 || echo 3) \
	"$project/deploy/slurm/trusted.sh" replayers replayers.token --output 'trusted-%j.log' >trusted.log 2>&1 &
over() { [ "$(squeue --noheader --states running | wc -l)" -gt 1 ] && bad "it holds two nodes, with TRUSTED_MAX_NODES=1"; has night '.accepted == 8'; }
within 200 over || unsure "the batch did not end: $(cat trusted.log)"
good "it never held two nodes"
