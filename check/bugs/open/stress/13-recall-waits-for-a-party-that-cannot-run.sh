#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A party is drawn for a recall while its one sound machine is busy. That machine then goes, and the only one left has failed
# admission. The draw lapses at once, so the idle trusted slot must replay the job, and not wait for the draw's deadline.
# With CONTROL=1 the drifting machine goes too. WATCH=SECONDS waits longer, to see when the stall ends.
. "$here/common.bash"
quietly() { ts "$@" >said 2>&1 || unsure "$*: $(tail -3 said)"; }
shows() { ts job "$1" j --json 2>/dev/null | jq -e "$2" >/dev/null; }
drifts() { ts workers --json | jq -se 'any(.owner == "farm" and .reason == "drift")' >/dev/null; }
fire() { kill "${pid[$1]}"; sleep 0.3; kill -9 "${pid[$1]}"; wait "${pid[$1]}"; } 2>/dev/null
cluster; owner ada 40; owner bob 18; machine ada w; machine bob w
ocean j 20000 | send mon; quietly wait mon
for o in ada bob; do quietly workers drain $o/w; done
owner farm 14; machine farm sound
ocean j "${STEPS:-4000000}" 64 | send long
within 40 shows long 'any(.attempts[]?; .owner == "farm")' || unsure "the farm is not busy: $(ts status)"
machine farm drifter --misbehave reorder
within 40 drifts || unsure "no drift: $(ts workers)"
fire bob-w; machine bob w --misbehave lie:step=500
for o in ada bob; do quietly workers reinstate $o/w; done
ocean j 20000 16 2 | send tue # bob is convicted here
within 40 has mon '.state == "rechecking"' || unsure "no recall: $(ts status; ts workers)"
sleep 5 # for the draw, which can fall only on the farm
shows mon '.attempts | length == 2' || unsure "the recall has begun: $(ts job mon j)"
quietly workers drain farm/sound; fire farm-sound; [ -z "${CONTROL:-}" ] || fire farm-drifter
quietly cancel long; machine home w
began=$SECONDS
within "${WATCH:-90}" has mon '.state != "rechecking"' && {
	shows mon '.attempts | length > 2' || unsure "it ended with no run: $(ts status mon)"
	good "the recall ended after $((SECONDS - began)) s, by $(ts job mon j --json | jq -r '.attempts[-1].owner')"
}
shows mon '.attempts | length == 2' || unsure "it is only slow: $(ts job mon j)"
ts workers
bad "no third attempt in $((SECONDS - began)) s, beside an idle third party and an idle trusted slot: $(of mon .waiting)"
