#!/usr/bin/env bash
# Keeps a cluster's outputs in a real S3 server, versitygw, which is killed in the middle of
# a batch. The cluster must say so, suspect nobody, and finish once the server is back.
# It needs Debian's curl and jq.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

GOBIN=$work/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=$RANDOM$RANDOM$RANDOM
mkdir -p store/outputs metadata
start_store() {
	versitygw --port "127.0.0.1:$((port + 20))" --access "$AWS_ACCESS_KEY_ID" --secret "$AWS_SECRET_ACCESS_KEY" --quiet \
		posix --sidecar "$work/metadata" "$work/store" >>store.log 2>&1 &
	store=$!
}
objects() { find store/outputs -type f -not -path '*/.sgwtmp/*' -not -name 'note.*' | wc -l; }
metric_is() {
	curl --silent --cacert keys/ca.pem --header "Authorization: Bearer $TWINSTEP_TOKEN" "https://127.0.0.1:$port/metrics" |
		grep --line-regexp "twinstep_$1 $2" >/dev/null
}

start_store
start_cluster --bucket "http://127.0.0.1:$((port + 20))/outputs"
node=$!
start_workers

# These outputs are too large for the log. The last is uploaded in parts.
twinstep sweep ocean 'nx=64 ny=64 seed={1..60} wind=100' --steps 5000 >night.jsonl
echo '{"name": "wide", "program": "ocean", "steps": 2, "input": "nx=1280 ny=1280 seed=1 wind=100"}' >>night.jsonl
twinstep submit night.jsonl --batch night
eventually holds '.[0].accepted > 0' twinstep status night
kill -KILL $store
killed=$SECONDS

eventually metric_is node_bucket_down 1
eventually metric_is node_outage 1
eventually holds '.[0].waiting // "" | test("cannot store")' twinstep status night
# The outage outlasts the 30 s that a worker has to hand an output over.
while ((SECONDS < killed + 40)); do sleep 1; done
holds ".[0] | .accepted <= $(objects) and .accepted < .jobs" twinstep status night || fail "outputs were accepted without the bucket"

start_store
check_outputs night night.jsonl
(($(wc -c <outputs-night/wide) > 16 << 20)) || fail "no output was large enough to go in parts"
holds 'all(.suspicion == 0)' twinstep workers || fail "workers are suspected of the bucket's outage"
eventually metric_is node_bucket_down 0

# The bucket alone has the outputs once the node has lost its copies.
kill -KILL "$node"
wait "$node" || true
rm -r node-1/blobs outputs-night
twinstep coordinator --config keys/node-1.conf --data node-1 2>>node-1.log &
check_outputs night night.jsonl
