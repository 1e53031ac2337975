#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../open/cluster.bash"
# Expected: "A blob's path is a secret [...] So no path is logged" (deploy/nginx/cache.conf). Here the cache's disk fills up.
# CONTROL=1 gives it room. Run it in the checkout, or set DEPLOY. It needs Debian's nginx.
conf=$(cd "$OLDPWD" && realpath -e "${DEPLOY:-deploy}/nginx/cache.conf") || unsure "run this in the checkout, or set DEPLOY"
command -v nginx >/dev/null || unsure "no nginx"
cluster
size=5m; [ -z "${CONTROL:-}" ] || size=100m
mkdir mnt; mount -t tmpfs -o size=$size none mnt || unsure "no tmpfs"
sed "s|coordinator.example.org:7400|127.0.0.1:24000|; s|/var/lib/nginx|$PWD/mnt|; s|/run/|$PWD/|; s|/etc/nginx/twinstep-ca.pem|$PWD/keys/ca.pem|" "$conf" >cache.conf
echo "daemon off; user root; pid $PWD/nginx.pid; error_log $PWD/error.log; events {}
http { $(for t in client_body proxy fastcgi uwsgi scgi; do echo "${t}_temp_path $PWD/tmp;"; done) include $PWD/cache.conf; }" >nginx.conf
nginx -e "$PWD/error.log" -c "$PWD/nginx.conf" 2>>error.log &
within ${patience:-10} curl -sf http://127.0.0.1:7480/livez || unsure "no cache: $(tail -2 error.log)"
cc -O2 -o bulk "$here/../open/outside/bulk.c" && mkdir trial && (cd trial && ts program add bulk --disk-mib 64 -- ../bulk 1 1 </dev/null >/dev/null 2>&1) || unsure "program add"
flags="--cache http://127.0.0.1:7480"; worker a; worker b; online a b || unsure "no workers"
head -c 12000000 /dev/urandom >forcing
echo '{"name":"1","program":"bulk","args":["1","1","forcing"],"files":["forcing"]}' >jobs.jsonl
ts submit --batch night --wait jobs.jsonl >said 2>&1 || unsure "submit: $(tail -2 said)"
# On so small a disk nginx removes the slices every ten seconds, but not the folders that it has made for them.
[ -n "$(find mnt/twinstep -mindepth 2)" ] || unsure "the cache was not used"
path=$(grep -om1 '/cached/[0-9a-f]\{64\}' error.log | head -1); [ -n "$path" ] || good "no path is logged"
grep -m1 /cached/ error.log | cut -c1-330
bad "the error log has a blob's path; with it alone, curl gets $(for i in $(seq 0 11); do curl -sf -m 5 -r $((i << 20))-$(((i + 1 << 20) - 1)) "http://127.0.0.1:7480$path"; done | wc -c) bytes of the lab's input"
