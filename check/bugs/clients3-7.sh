#!/usr/bin/env bash
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up || exit 2
unset TWINSTEP_TOKEN; S=$(mktemp -d); trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$S"' EXIT
mkdir "$S/lab" "$S/home"; export HOME=$S/home XDG_STATE_HOME=$S/state; cd "$S/lab" || exit 2
twinstep init "$S/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$S/keys/node-1.conf" --data "$S/node" 2>"$S/node.log" &
TWINSTEP_TOKEN=$(cat "$S/keys/admin.token"); export TWINSTEP_TOKEN
# A night's script is run again, with nothing changed. CONTROL=1: the second time it leaves out `program add`.
echo 'int main(void) { return 0; }' >m.c; cc -o m m.c || exit 2
echo '{"name": "a", "program": "m", "args": ["1"]}' >"$S/jobs"
add() { timeout -s KILL 120 twinstep program add m -- ./m </dev/null >"$S/log" 2>&1 || { cat "$S/log"; exit 2; }; }
submit() { timeout -s KILL 120 twinstep submit "$S/jobs" --batch mon >"$S/log" 2>&1; }
add; submit || { cat "$S/log"; exit 2; }
[ -n "${CONTROL:-}" ] || add
if submit; then echo "ok: it found its batch"; exit 0; fi
grep -q 'already exists' "$S/log" || { cat "$S/log"; exit 2; }
echo "BUG: the same submit was refused"; exit 1
