#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# Far more trusted work is owed than three nodes of four cores could do in the time allowed. Each job asks for four cores; with CONTROL=1, for one.
slurm 3 4; cluster
add_model m --cores "$([ -n "${CONTROL:-}" ] && echo 1 || echo 4)"
owner north 256; owner south 256; machine north w --slots 4; machine south w --slots 4
ts workers drain referee/node-1 >/dev/null
(umask 077; owner replayers 0)
send night --trusted-share 1 < <(for i in {1..20}; do job j$i m $((25000000 + i)); done)
made() { [ "$(jq -s 'map(.runs) | add' {north,south}-w/status.json)" -ge 20 ]; }
within 200 made || unsure "too slow: $(ts status)"
TRUSTED_WITHIN=1 TRUSTED_EVERY=1 "$project/deploy/slurm/trusted.sh" replayers replayers.token --output 'trusted-%j.log' >trusted.log 2>&1 &
within 60 fleet 'any(.owner == "replayers" and .running > 0)' || unsure "nothing was rented: $(cat trusted.log)"
more() { [ "$(squeue --noheader | wc -l)" -gt 1 ]; }
within 15 more && good "it asked for more nodes"
has night '.trusted_hours_owed * 3600 > 12' || unsure "too little is owed"
bad "it keeps to one node, though $(of night '.trusted_hours_owed * 3600 / 4 | floor') are needed; its worker: $(ts workers --json | jq -c 'select(.owner == "replayers") | {slots, running}')"
