#!/usr/bin/env bash
# A cheat's honest checker is cut off after it has signed a prefix. A faulty trusted worker finishes its run, and errs as the cheat does.
# The checker comes back with the true root, and stays. With CONTROL=1 it is cut off before it has a prefix. BOTH=1 adds a sound trusted slot. Needs `ip rule` and setpriv.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"; . "$here/../known/common.bash"
cluster; chmod 777 . home tmp; add_model -DREAD; trusted drain
hire cheat lie:seed=7,step=55; hire pool lie:seed=7,step=55; ts workers trust pool/w >/dev/null 2>&1 || unsure trust
ts owner add north --slots 1 >north.token 2>/dev/null; cp "$TWINSTEP" tw; chmod 755 tw; chmod 644 north.token
setpriv --reuid 4321 --regid 4321 --clear-groups ./tw worker --token-file north.token --name w --data "$scratch/north" --slots 1 --nice 0 >north.log 2>&1 &
online north || unsure "$(cat north.log)"
ip rule add pref 10 lookup local && ip rule del pref 0 || unsure "ip rule"
for try in $(seq 12); do # the cheat must go first
	mon=mon$try; send $mon "$(model 1 70000000)"; within 60 eval 'attempt $mon cheat true || attempt $mon north true' || unsure "no run"
	attempt $mon north true || break; ts cancel $mon >/dev/null 2>&1; sleep 1
done
within 90 attempt $mon north '.state|test("running";"i")' || unsure "north has no run"; [ -n "${CONTROL:-}" ] || sleep 3.5
ip rule add pref 5 uidrange 4321-4321 blackhole
limit=150 ts wait $mon >/dev/null 2>&1 || unsure "not accepted: $(ts job $mon a)"
./model 1 70000000 >truth; ts results $mon --out first >/dev/null 2>&1; ! cmp -s truth first/a/stdout || unsure "the lie was not accepted"
[ "$(ts job $mon a | grep -c 'finishes attempt')" = "$([ -n "${CONTROL:-}" ] && echo 0 || echo 1)" ] || unsure "the cut came at the wrong time: $(ts job $mon a)"
[ -z "${BOTH:-}" ] || trusted reinstate
ip rule del pref 5
recalled() { ts job $mon a | grep -qE '^(Recall|ALARM)'; }; within 90 recalled || unsure "no late root came"
limit=150 ts wait $mon; status=$?; [ $status != 0 ] || { sleep 10; limit=150 ts wait $mon; status=$?; }
ts job $mon a | cut -c1-170; ts report $mon | head -3; ts workers
[ $status != 0 ] || { ts results $mon --out last && ! cmp -s truth last/a/stdout && bad "the gainsaid finisher has confirmed the wrong output while north was online and idle; wait and results exit 0"; }
[ $status = 3 ] && good "wait exits 3"; unsure "wait exited $status"
