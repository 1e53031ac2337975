#!/usr/bin/env bash
. check/bugs/preamble/common.sh
enter_lab
twinstep init "$scratch/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$scratch/keys/node-1.conf" --data "$scratch/node" 2>"$scratch/node.log" &
TWINSTEP_TOKEN=$(cat "$scratch/keys/admin.token"); export TWINSTEP_TOKEN
# A night's script is run again, with nothing changed. CONTROL=1: the second time it leaves out `program add`.
echo 'int main(void) { return 0; }' >m.c; cc -o m m.c || exit 2
echo '{"name": "a", "program": "m", "args": ["1"]}' >"$scratch/jobs"
add() { timeout -s KILL ${patience:-120} twinstep program add m -- ./m </dev/null >"$scratch/log" 2>&1 || { cat "$scratch/log"; exit 2; }; }
submit() { timeout -s KILL ${patience:-120} twinstep submit "$scratch/jobs" --batch mon >"$scratch/log" 2>&1; }
add; submit || { cat "$scratch/log"; exit 2; }
[ -n "${CONTROL:-}" ] || add
if submit; then echo "ok: it found its batch"; exit 0; fi
grep -q 'already exists' "$scratch/log" || { cat "$scratch/log"; exit 2; }
echo "BUG: the same submit was refused"; exit 1
