#!/usr/bin/env bash
# The lab's restart is a link into spinup/, and exec gives each member its own. Member 2 is told that spinup/anomaly is missing. CONTROL=1 gives --jail-only.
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
c++ -x c++ -o model - <<'END' || exit 2
#include <fstream>
#include <iostream>
int main(int argc, char **argv) {
	double state = 0, anomaly = 0;
	std::ifstream("restart") >> state;
	if (argv[1][0] != '1') std::ifstream("spinup/anomaly") >> anomaly; // member 1 is the control run
	std::cout << state + anomaly << "\n";
}
END
mkdir spinup "$S/members"; echo 280 >spinup/restart; echo 5 >spinup/anomaly; ln -s spinup/restart restart
echo 281 >"$S/members/1"; echo 282 >"$S/members/2"
ts exec ${CONTROL:+--jail-only} --out "$S/runs" --file "restart=$S/members/{1..2}" -- ./model '{1..2}' || unclear "exec failed"
got=$(cat "$S/runs/2/stdout")
[ "$got" = 287 ] || { echo "BUG: exec exited 0, and member 2 gave $got, where at home it gives 287"; exit 1; }
echo "ok: as at home"
