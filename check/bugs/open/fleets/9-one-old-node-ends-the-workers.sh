#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# After an upgrade, the machine of one of three nodes is put back to its image from before, with the old binary. With CONTROL=1 it has the old disk and the new binary.
# Twelve workers are then restarted. It needs twinstep-93e004dd on the PATH, as finds/run arranges.
new=$TWINSTEP; old=$(command -v twinstep-93e004dd) || unsure "no earlier release on the PATH"
start() { "$1" coordinator --config keys/node-$2.conf --data n$2 >>n$2.log 2>&1 & pid[$2]=$!; }
stop() { local i; for i; do kill ${pid[$i]}; done; for i; do wait ${pid[$i]}; done; }
whole() { [ "$(limit=5 ts cluster status 2>/dev/null | grep -cE 'leader|follower')" = 3 ]; }
TWINSTEP=$old; ts init keys --nodes 127.0.0.1:24000,127.0.0.1:24010,127.0.0.1:24020 >/dev/null 2>&1; export TWINSTEP_TOKEN=$(cat keys/admin.token)
mkdir n{1,2,3}-notes
for i in 1 2 3; do start "$old" $i; done; within 60 whole || unsure "no old cluster"
owner ada 12; sleep 3; stop 1 2 3; mkdir image; cp -a n3 n3-notes image
TWINSTEP=$new; for i in 1 2 3; do start "$new" $i; done; within 90 whole || unsure "no upgrade: $(tail -n 2 n?.log)"
workers() { for i in {1..12}; do "$new" worker --token-file ada.token --name w$i --data w$i --slots 1 >w$i.log 2>&1 & pid[w$i]=$!; done; }
twelve() { [ "$(grep -l 'connected to the cluster' w*.log | wc -l)" = 12 ]; }
workers; within 60 twelve || unsure "no workers"
stop 3; rm -r n3 n3-notes; mv image/* .; start "$([ -n "${CONTROL:-}" ] && echo "$new" || echo "$old")" 3
sleep 10; owner bob 1 # the other two serve
stop w{1..12}; workers; sleep 1
within 20 twelve && good "all twelve work"
ended=$(grep -l 'another version of twinstep' w*.log | wc -l); [ "$ended" -gt 0 ] || unsure "$(tail -n 1 w*.log)"
bad "$ended of 12 workers have exited, though two nodes serve: $(grep -h 'another version' w*.log | head -1)"
