#!/bin/bash
# A batch's only job has started when the batch is paused. It must run to its end. CONTROL=1 submits it without legs.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
legs="--leg 300000"; [ "${CONTROL:-}" != 1 ] || legs=
cluster; flags="--nice 0"; worker a; worker b; online a b || unsure workers
echo '{"name":"j","program":"ocean","steps":1500000,"input":"nx=16 ny=16 seed=7 wind=100"}' >mon.jsonl
ts submit mon.jsonl --batch mon $legs >log 2>&1 || unsure "$(cat log)"
has() { ts status mon --json | grep -q "$1"; }
within 60 has '"started":1' || unsure "it never started"
ts pause mon >log 2>&1
within 90 has '"accepted":1' && good "the started job ran to its end"
ts workers --json | grep -q '"running":[1-9]' && unsure "it is still running"
bad "the started job stands still beside idle workers, though pause said: $(cat log)"
