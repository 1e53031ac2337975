#!/usr/bin/env bash
# Batches whose bytes go round three nodes, by versitygw and nginx. Each meets a fault while its outputs are being sent: the cache
# rots, a worker is killed, a backup is made and rehearsed, the cache and a node are killed, the store is killed. Every output must
# be right, and nobody blamed. It needs Debian's gcc, jq and nginx.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

GOBIN=$work/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=$RANDOM$RANDOM$RANDOM AWS_REGION=us-east-1 XDG_STATE_HOME=$work/state
mkdir -p store/outputs metadata trial
start_store() {
	versitygw --port "127.0.0.1:$((port + 40))" --access "$AWS_ACCESS_KEY_ID" --secret "$AWS_SECRET_ACCESS_KEY" --quiet \
		posix --sidecar "$work/metadata" "$work/store" >>store.log 2>&1 &
	store=$!
}
start_node() {
	twinstep coordinator --config "keys/node-$1.conf" --data "node-$1" 2>>"node-$1.log" &
	node=$!
}
start_worker() {
	[ -e "$1.token" ] || twinstep owner add "$1" --slots 1 >"$1.token"
	twinstep worker --token-file "$1.token" --data "$1" --slots 1 --nice 0 "${@:2}" 2>>"$1.log" &
	worker=$!
}
is_uploading() { [ -n "$(find store -type f -size +100k -size -11M -newer began -print -quit 2>/dev/null)" ]; }
# begin BATCH returns once its first output is on its way, and `end BATCH` checks all of them.
begin() {
	touch began
	twinstep submit jobs.jsonl --batch "$1"
	timeout 300 twinstep submit jobs.jsonl --batch "$1" --out "$1" >lab.log 2>&1 &
	lab=$!
	eventually is_uploading
}
end() {
	wait "$lab"
	(cd "$1" && sha256sum --check --quiet ../expected)
	rm -r "$1"
	holds 'length == 0' twinstep verdicts || fail "there is a verdict"
	holds 'all(.suspicion == 0 or .owner == "west")' twinstep workers || fail "a worker is suspected of the others' faults"
}
rot() { printf 'rotten bytes' | dd of="$1" bs=1 seek=100000 conv=notrunc status=none; }

start_store
twinstep init keys --nodes "127.0.0.1:$port,127.0.0.1:$((port + 10)),127.0.0.1:$((port + 20))" --bucket "http://127.0.0.1:$((port + 40))/outputs" >/dev/null
TWINSTEP_TOKEN=$(cat keys/admin.token)
export TWINSTEP_TOKEN
for i in 1 2 3; do start_node $i; done
for i in 1 2 3; do eventually grep -q 'use the bucket directly"$' node-$i.log; done

cp keys/ca.pem twinstep-ca.pem
sed -e "s|server coordinator.example.org:7400;|server 127.0.0.1:$port; server 127.0.0.1:$((port + 10)); server 127.0.0.1:$((port + 20));|" \
	-e "s|listen 7480|listen 127.0.0.1:$((port + 41))|; s#/var/lib/nginx\|/run\|/etc/nginx#$work#" "$repository/deploy/nginx/cache.conf" >cache.conf
echo 'daemon off; master_process off; pid nginx.pid; events {} http { include cache.conf; }' >nginx.conf
/usr/sbin/nginx -p "$work" -c nginx.conf -e stderr 2>nginx.log &
cache=$!

start_worker north --cache "http://127.0.0.1:$((port + 41))"
start_worker west
doomed=$worker

cc -O2 -x c -o model - <<'END'
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **args) {
	static unsigned long block[1 << 16];
	unsigned long x = atol(args[1]);
	FILE *in = fopen("forcing", "r"), *out = fopen("out", "w");
	for (size_t n; in && (n = fread(block, 8, 1 << 16, in));) while (n--) x = x * 31 + block[n];
	for (int i = 0; i < 18; i++, fwrite(block, 8, 1 << 16, out))
		for (int j = 0; j < 1 << 16; j++) block[j] = x = x * 6364136223846793005 + 1;
	return fclose(out);
}
END
(cd trial && twinstep program add model --disk-mib 16 -- ../model 1 </dev/null >../program.log 2>&1)
head -c 20M /dev/urandom >forcing
jq --null-input --compact-output 'range(24) | {name: tostring, program: "model", args: [tostring], files: ["forcing"]}' >jobs.jsonl
for job in {0..23}; do ./model "$job" && sha256sum out | sed "s|out|$job/out|"; done >expected

begin killed-worker
kill -KILL $doomed
wait $doomed || true
start_worker west
end killed-worker
(($(du -sm node-?/blobs | awk '{ mb += $1 } END { print mb }') < 100)) || fail "the outputs are on the nodes"

mapfile -t slices < <(find twinstep -type f -size +1000k)
((${#slices[@]} >= 20)) || fail "the input did not pass the cache"
for slice in "${slices[@]}"; do rot "$slice"; done
start_worker south --cache "http://127.0.0.1:$((port + 41))"
begin rotten-cache-and-backup
twinstep backup all.tar
twinstep restore all.tar --data rehearsal --rehearse --config keys/node-1.conf >restore.log 2>&1 &
restore=$!
end rotten-cache-and-backup

start_worker east --cache "http://127.0.0.1:$((port + 41))"
begin killed-cache-and-node
kill -KILL $cache "$node"
end killed-cache-and-node
wait $restore
start_node 3

begin killed-store
kill -KILL $store
holds '.[0] | .accepted < .jobs' twinstep status killed-store || fail "the batch ended before its fault"
sleep 5
start_store
end killed-store
