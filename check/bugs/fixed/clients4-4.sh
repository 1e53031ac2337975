#!/usr/bin/env bash
# exec of a script that begins with '#!/usr/bin/env python3' is repeated after another virtual environment has been activated. CONTROL=1 names python3 in the command.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up || exit 2
unset TWINSTEP_TOKEN; S=$(mktemp -d); trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$S"' EXIT
mkdir "$S/lab" "$S/home"; export HOME=$S/home XDG_STATE_HOME=$S/state; cd "$S/lab" || exit 2
twinstep init "$S/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$S/keys/node-1.conf" --data "$S/node" 2>"$S/node.log" &
TWINSTEP_TOKEN=$(cat "$S/keys/admin.token"); export TWINSTEP_TOKEN
for owner in a b; do
	token=$(twinstep owner add $owner --slots 2 2>/dev/null) || exit 2
	TWINSTEP_TOKEN=$token twinstep worker --name $owner --data "$S/$owner" --slots 2 2>"$S/$owner.log" &
done
ts() { env -i PATH="$PATH" HOME="$HOME" XDG_STATE_HOME="$XDG_STATE_HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" timeout -s KILL 240 twinstep "$@" </dev/null >"$S/log" 2>&1; }
unclear() { cat "$S/log"; echo "cannot tell: $*"; exit 2; }
for v in 1 2; do
	/usr/bin/python3 -m venv --without-pip "$S/env$v" || exit 2
	echo "SENSITIVITY = $v.5" >"$(echo "$S/env$v"/lib/python3*/site-packages)/physics.py"
done
printf '#!/usr/bin/env python3\nimport sys, physics\nprint(int(sys.argv[1]) * physics.SENSITIVITY)\n' >model.py; chmod +x model.py
run() { PATH=$S/env$1/bin:$PATH ts exec --out "$S/runs" -- ${CONTROL:+python3} ./model.py '{1..2}' || unclear "exec failed"; }
run 1; [ "$(cat "$S/runs/2/stdout")" = 3.0 ] || unclear "the first output is wrong"
run 2; got=$(cat "$S/runs/2/stdout") want=$(PATH=$S/env2/bin:$PATH ./model.py 2)
[ "$got" = "$want" ] || { cat "$S/log"; echo "BUG: exec exited 0 with $got, from the old environment, and the command gives $want"; exit 1; }
echo "ok: the members ran again"
