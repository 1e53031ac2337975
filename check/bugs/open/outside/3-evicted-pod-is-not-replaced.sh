#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Expected: "A pod whose machine is taken away is replaced, however often" (deploy/kubernetes/workers.yaml). A Job replaces only a pod that
# fails, so a worker that is sent away while there is work must not exit 0. This shows the worker's half, with the manifest's way of
# leaving, and a mock of a spot notice on loopback. CONTROL=1 takes both workers away with no notice.
# If the fix adds a flag to the manifest, add it to `flags`.
cat >cloud.py <<'PY'
import os
from http.server import BaseHTTPRequestHandler, HTTPServer
class Cloud(BaseHTTPRequestHandler):
    def do_GET(s): s.send_response(200); s.end_headers(); s.wfile.write(b"TRUE" if os.path.exists("preempted") else b"FALSE")
HTTPServer(("127.0.0.1", 24901), Cloud).serve_forever()
PY
HOME=$OLD_HOME python3 cloud.py 2>/dev/null & cluster
cc -O2 -o bulk "$here/bulk.c" && mkdir trial && (cd trial && ts program add bulk --disk-mib 64 -- ../bulk 1 1 </dev/null >/dev/null 2>&1) || unsure "program add"
flags="--time-limit 10h --idle-exit 10m --grace 890s --stopped-status 75"; worker a; evicted=$last
flags+=" --spot gcp=http://127.0.0.1:24901"; worker b; preempted=$last
online a b || unsure "no workers"
for i in $(seq 2000); do echo '{"name":"'$i'","program":"bulk","args":["'$i'","1"]}'; done >jobs.jsonl
ts submit --batch night jobs.jsonl >said 2>&1 || unsure "submit: $(cat said)"
sleep 3
if [ -n "${CONTROL:-}" ]; then kill -KILL $evicted $preempted; else kill -TERM $evicted; touch preempted; fi
gone() { ! kill -0 $evicted && ! kill -0 $preempted; } 2>/dev/null
within 120 gone 2>/dev/null || unsure "a worker has not left"
wait $evicted; a=$?; wait $preempted; b=$?
limit=3 ts wait night >/dev/null 2>&1 && unsure "the batch had ended"
((a && b)) && good "they left with $a and $b, so their pods fail and are replaced"
bad "with jobs waiting, a worker exits $a on SIGTERM and $b on a spot notice; a Job counts such a pod as a completion, and starts no other"
