#!/usr/bin/env bash
# The lab's restart is a link into spinup/, and exec gives each member its own. Member 2 is told that spinup/anomaly is missing. CONTROL=1 gives --jail-only.
. check/bugs/preamble/lab.sh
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
mkdir spinup "$scratch/members"; echo 280 >spinup/restart; echo 5 >spinup/anomaly; ln -s spinup/restart restart
echo 281 >"$scratch/members/1"; echo 282 >"$scratch/members/2"
ts exec ${CONTROL:+--jail-only} --out "$scratch/runs" --file "restart=$scratch/members/{1..2}" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout")
[ "$got" = 287 ] || { echo "BUG: exec exited 0, and member 2 gave $got, where at home it gives 287"; exit 1; }
echo "ok: as at home"
