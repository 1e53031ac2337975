#!/bin/bash
# Each call plays the next sixth of the options.
n=$(cat /tmp/sweep-count 2>/dev/null || echo 0); echo $((n + 1)) >/tmp/sweep-count
i=0
for x in "" slowfirst=1 slowfirst=1.1 slowfirst=1.3 debtfirst=1 debtfirst=1.3 debtfirst=1.6 "slowfirst=1.1 debtfirst=1.3" "slowfirst=1.25 debtfirst=1.25" \
	perslot=2 perslot=0.5 defer=1 defer=1.3 one quick=-0.3 quick=0.5 firstin=1.5 firstin=-0.7 checkin=1.5 checkin=-0.7 "perslot=3 slowfirst=1.1 debtfirst=1.3" "perslot=3 debtfirst=1.3" "perslot=3 slowfirst=1" "slowfirst=0.85 debtfirst=1.3"; do
	((i++ % 6 == n % 6)) && { X=$x measure/play.py sim.test changing_fleet,late_turn 1001 400; X=$x measure/play.py sim.test few_runs,many_lost,thin_uplinks 1001 128; } 2>&1 | tail -n 3
done
true
