#!/bin/bash
# One follower of three loses its link to the bucket. The other nodes reach it, and their trusted slots are idle.
# An audit of nine short jobs must end. CONTROL=1 cuts nothing. Needs root, nft and setpriv.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/three.bash"
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_EC2_METADATA_DISABLED=true
mkdir -p store/outputs meta
versitygw --port 127.0.0.1:9000 --access test --secret test --quiet posix --sidecar "$scratch/meta" "$scratch/store" >store.log 2>&1 &
start() { setpriv --regid 6100$1 --clear-groups "$TWINSTEP" coordinator --config keys/node-$1.conf --data n$1 >>n$1.log 2>&1 & }
within 20 curl -so /dev/null http://127.0.0.1:9000/ || unsure "no store"
three --bucket http://127.0.0.1:9000/outputs
worker a; worker b; online a b || unsure workers
add_mix
for n in $(seq 9); do
	head -c 17000000 /dev/urandom >restart$n
	echo '{"name":"j'$n'","program":"mix","args":["'$n'","8","8","0"],"files":["restart'$n'"]}'
done >mon.jsonl
ts submit mon.jsonl --batch mon --wait >log 2>&1 || unsure "$(tail -2 log)"
cut=$(ts cluster status | awk '$3 == "follower" { print $1; exit }')
[ "${CONTROL:-}" = 1 ] || nft "add table ip t; add chain ip t c { type filter hook output priority 0; }; add rule ip t c meta skgid 6100$cut tcp dport 9000 reject with tcp reset" || unsure nft
began=$SECONDS
limit=${PATIENCE:-180} ts audit mon >log 2>&1; status=$?
[ $status != 0 ] || good "the audit took $((SECONDS - began)) s"
[ $status = 124 ] || unsure "audit exits $status: $(tail -2 log)"
ts status; ts cluster status | cut -c1-200
nft flush ruleset; began=$SECONDS
limit=40 ts audit mon >log 2>&1 || unsure "it does not end with the link mended either"
bad "the audit hung for as long as node $cut could not reach the bucket, and ended $((SECONDS - began)) s after it could"
