#!/usr/bin/env bash
export PROJECT=${PROJECT:-$PWD}
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/common.bash"
# One of nginx's processes is killed while it fetches a slice, and nginx replaces it at once. The cache then hangs on that slice.
# The workers must go through the node. With CONTROL=1 nothing is killed. Needs nginx.
found 1; mkdir cache
sed "s|coordinator.example.org:7400|127.0.0.1:24010|; s|/var/lib/nginx/twinstep|$PWD/cache|; s|/run/twinstep-cache.sock|$PWD/cache.sock|; s|/etc/nginx/twinstep-ca.pem|$PWD/keys/ca.pem|" \
	"$PROJECT/deploy/nginx/cache.conf" >site.conf || unsure "run this in the project's root"
echo "user root; daemon off; pid $PWD/nginx.pid; error_log stderr; events {}
http { $(for kind in client_body proxy fastcgi uwsgi scgi; do echo "${kind}_temp_path $PWD/tmp/$kind;"; done) include $PWD/site.conf; }" >nginx.conf
nginx -e stderr -c "$PWD/nginx.conf" 2>nginx.log & master=$!
within 20 bash -c ': </dev/tcp/127.0.0.1/7480' 2>/dev/null || unsure "no nginx: $(tail -1 nginx.log)"
flags="--cache http://127.0.0.1:7480"; worker a; worker b; online a b || unsure "no workers"; add_bulk
head -c 200000000 /dev/urandom >forcing; jobs_of 1 6 1 forcing >mon.jsonl
ts submit mon.jsonl --batch mon >said 2>&1 & submitting=$!
for i in $(seq 6000); do [ $(find cache -type f 2>/dev/null | wc -l) -ge 20 ] && break; sleep 0.01; done
kill -STOP ${nodes[1]}; sleep 0.3 # as on a slow link, so that a slice is surely on its way
[ -n "${CONTROL:-}" ] || kill -9 $(pgrep -P $master -f 'worker process')
slices=$(find cache -type f | wc -l); kill -CONT ${nodes[1]}; wait $submitting || unsure "$(tail -1 said)"
[ $slices -ge 20 -a $slices -lt 180 ] || unsure "the cache had $slices slices"
limit=200 ts wait mon >said 2>&1 && good "the batch has ended"
bad "after 200 s, with $(cat a.log b.log | grep -c 'doing without') warnings from the workers: $(tail -1 said)"
