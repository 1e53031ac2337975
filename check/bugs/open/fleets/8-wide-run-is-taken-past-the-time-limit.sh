#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# A worker with two slots has 73 s, and is in a one-core run of 38 s. Then comes a two-core job of 38 s, which can start only after that. CONTROL=1 leaves the first run out.
# Both trials run to their end, so each is as long as its job. It needs two idle cores.
cluster; owner ada 64; owner bob 64; add_model probe
steps=$(for _ in {1..8}; do began=$(date +%s%N); ./model 100000000 3 >/dev/null; echo $((3 * 38000000000 / ($(date +%s%N) - began))); done | sort -n | tail -1)
limit=250 add_model one --arg 100000000 --arg $steps --trial-time 200s & trial=$!
limit=250 add_model two --arg 100000000 --arg $steps --trial-time 200s --cores 2; wait $trial
line() { echo "{\"name\":\"a\",\"program\":\"$1\",\"args\":[\"100000000\",\"$steps\"]}"; }
machine ada w --slots 2 --time-limit 73s
[ -n "${CONTROL:-}" ] || { send narrow < <(line one); within 15 fleet 'any(.running > 0)' || unsure "the first run did not start"; }
send wide < <(line two)
wait ${pid[ada-w]}; ts job wide a | sed -n '/^ATTEMPT/,$p' | tee said
grep -q ada said || good "it did not take the wide run"
if grep -q committed said; then [ -n "${CONTROL:-}" ] && good "it finished the wide run"; unsure "this machine has sped up"; fi
[ -z "${CONTROL:-}" ] || unsure "this machine has slowed down"
bad "it took a run that could not end before 76 s, and left at 73 s with that unfinished"
