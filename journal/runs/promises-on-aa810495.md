# An independent check of the promises, on aa810495

Four recorded runs had 29,690 calls, 148 faults and 3,544 jobs, and broke no rule. They had three or five nodes, with and without a bucket. None raised an alarm, not even the one with colluders.
Beside them ran 30 scenarios of check/ with the seed 41, some short probes, and 71 scripts of earlier bugs and cases.
Of 211 promises, 104 held, 15 broke and 92 were not reached. An id such as clients-20 is that of a bug of the second round, whose file begins with `b2-`.

"Held" is often in part, and says nothing against other finds. A probe tries one or a few cases. Fewer promises broke than on 73c1dd27 mainly because fewer scripts of open bugs were run: no script of restores, old images or fleets.
Of the 71 scripts, 58 passed, one lacked a tool, and clients-9 and clients-16 could not tell. Ten showed bugs that are listed as open: those below, and clients-15, guards-11 and record-4, which are counted against no row.
The rules were those of the earlier check, and no flaws were planted in these records.

P33, P34, P42, P86, P95, P122, P126, P143, P182, P193 and P207 were not reached on 73c1dd27, and are reached here, some only in part.

| id | | where |
| --- | --- | --- |
| P1 | held | in the recorded runs |
| P2 | broke | K6 (unseen_drift_alike) |
| P3 | held | in the recorded runs |
| P4 | held | in the recorded runs |
| P5 | held | in the recorded runs |
| P6 | held | in the recorded runs |
| P7 | held | in the recorded runs |
| P8 | broke | known: a step function's silent liar gets only a range (mute, trusted) |
| P9 | broke | K6 (unseen_drift_alike) |
| P10 | held | in the recorded runs |
| P11 | held | in the recorded runs |
| P12 | held | with a few disputes, not 6,000 |
| P13 | held | in the scenario drift_often |
| P14 | held | in the recorded runs |
| P15 | held | in the recorded runs |
| P16 | held | in the recorded runs |
| P17 | held | in the recorded runs |
| P18 | held | in the recorded runs |
| P19 | held | in the recorded runs |
| P20 | held | in the recorded runs |
| P21 | not reached |  |
| P22 | held | in the recorded runs |
| P23 | held | in the recorded runs |
| P24 | held | in the recorded runs |
| P25 | held | in the recorded runs |
| P26 | held | in the scenario damaged_ledger |
| P27 | not reached |  |
| P28 | held | in the recorded runs |
| P29 | held | in the recorded runs |
| P30 | held | in the scenario every_cheat |
| P31 | held | in the recorded runs |
| P32 | held | in the recorded runs |
| P33 | held | in a probe |
| P34 | held | in a probe: a dispute's winner was not accepted with no other party online |
| P35 | held | in the scenario drift_often |
| P36 | held | in the scenario mute |
| P37 | not reached |  |
| P38 | not reached |  |
| P39 | held | in the recorded runs |
| P40 | held | in the scenario hidden_state |
| P41 | not reached |  |
| P42 | held | in a probe |
| P43 | not reached |  |
| P44 | not reached |  |
| P45 | held | in the scenario finished_first_ocean |
| P46 | held | in the scenario false_prefix_checked_basin |
| P47 | not reached |  |
| P48 | not reached |  |
| P49 | not reached |  |
| P50 | held | core-2 and core-4, run again |
| P51 | held | recalls-2, run again |
| P52 | not reached |  |
| P53 | held | in the recorded runs |
| P54 | held | in the recorded runs |
| P55 | held | in the recorded runs |
| P56 | held | in the scenario false_leg_ended_basin |
| P57 | held | recalls-4, run again |
| P58 | not reached |  |
| P59 | not reached |  |
| P60 | not reached |  |
| P61 | held | core-1, recalls-3 and recalls-8, run again |
| P62 | held | recalls-6, run again |
| P63 | held | in the scenario false_leg_ended_basin |
| P64 | held | clients-8, run again |
| P65 | held | in the recorded runs |
| P66 | held | recalls-3, run again |
| P67 | not reached |  |
| P68 | held | core-1, run again |
| P69 | held | in the recorded runs |
| P70 | held | in the recorded runs |
| P71 | held | in the recorded runs |
| P72 | broke | clients-20 and operator-2, run again |
| P73 | not reached |  |
| P74 | not reached |  |
| P75 | not reached |  |
| P76 | not reached |  |
| P77 | held | in the scenario stalling_few |
| P78 | not reached |  |
| P79 | not reached |  |
| P80 | held | in the recorded runs |
| P81 | broke | record-5, run again |
| P82 | held | in the scenario first_twenty |
| P83 | not reached |  |
| P84 | not reached |  |
| P85 | not reached |  |
| P86 | held | guards-7 and guards-12, run again |
| P87 | broke | false_length, a stated exception |
| P88 | held | in the recorded runs |
| P89 | held | in the recorded runs |
| P90 | held | record-3, run again |
| P91 | broke | clients-12, run again |
| P92 | broke | operator-2, run again |
| P93 | not reached |  |
| P94 | held | in the scenario edited_input_bare |
| P95 | held | in a probe: a killed download, and no upload |
| P96 | not reached |  |
| P97 | held | in the recorded runs |
| P98 | not reached |  |
| P99 | not reached |  |
| P100 | held | in the scenario guarded_urls |
| P101 | not reached |  |
| P102 | not reached |  |
| P103 | not reached |  |
| P104 | not reached |  |
| P105 | held | in the recorded runs |
| P106 | broke | clients-6, run again |
| P107 | not reached |  |
| P108 | not reached |  |
| P109 | not reached |  |
| P110 | held | in the recorded runs |
| P111 | not reached |  |
| P112 | held | in the recorded runs |
| P113 | not reached |  |
| P114 | held | in a probe: paired arguments |
| P115 | held | in a probe |
| P116 | not reached |  |
| P117 | held | guards-1, guards-2, guards-3 and guards-10, run again |
| P118 | held | guards-6, run again |
| P119 | not reached |  |
| P120 | not reached |  |
| P121 | held | in the recorded runs |
| P122 | held | clients-11, run again |
| P123 | held | clients-8, run again |
| P124 | broke | operator-2, run again |
| P125 | not reached |  |
| P126 | held | in a probe: `--root`, and no image |
| P127 | not reached |  |
| P128 | not reached |  |
| P129 | not reached |  |
| P130 | not reached |  |
| P131 | not reached |  |
| P132 | not reached |  |
| P133 | not reached |  |
| P134 | not reached |  |
| P135 | not reached |  |
| P136 | not reached |  |
| P137 | not reached |  |
| P138 | held | in a probe |
| P139 | not reached |  |
| P140 | held | in a probe: one model of four ranks |
| P141 | not reached |  |
| P142 | not reached |  |
| P143 | held | in a probe |
| P144 | held | in the recorded runs |
| P145 | held | in the recorded runs |
| P146 | held | in a probe |
| P147 | held | in the recorded runs |
| P148 | broke | receipts-1, which is new |
| P149 | held | in a probe |
| P150 | not reached |  |
| P151 | held | in the recorded runs |
| P152 | held | in the recorded runs |
| P153 | held | in the recorded runs |
| P154 | held | in the recorded runs |
| P155 | held | in the recorded runs |
| P156 | held | in the recorded runs |
| P157 | not reached |  |
| P158 | not reached |  |
| P159 | broke | guards-4, run again |
| P160 | broke | guards-4, run again |
| P161 | not reached |  |
| P162 | not reached |  |
| P163 | not reached |  |
| P164 | not reached |  |
| P165 | held | in the recorded runs |
| P166 | held | in the recorded runs |
| P167 | held | in the scenario move |
| P168 | not reached |  |
| P169 | not reached |  |
| P170 | held | in the scenario grow |
| P171 | held | in the recorded runs |
| P172 | not reached |  |
| P173 | not reached |  |
| P174 | held | in the scenario revoked_and_restored_here |
| P175 | not reached |  |
| P176 | held | in the scenario taken_back_bare |
| P177 | not reached |  |
| P178 | broke | operator-8, run again |
| P179 | not reached |  |
| P180 | not reached |  |
| P181 | not reached |  |
| P182 | held | in a probe: 88c8937c followed with its process id, and refused another key's release; expiry was not tried |
| P183 | held | in a probe |
| P184 | not reached |  |
| P185 | held | in the scenario terminated_early_ocean |
| P186 | not reached |  |
| P187 | not reached |  |
| P188 | not reached |  |
| P189 | not reached |  |
| P190 | not reached |  |
| P191 | not reached |  |
| P192 | not reached |  |
| P193 | held | in a probe: no file locks, a ulimit, and inspected TLS |
| P194 | broke | operator-8, run again |
| P195 | held | in the recorded runs |
| P196 | held | in the recorded runs |
| P197 | not reached |  |
| P198 | held | clients-17, run again |
| P199 | not reached |  |
| P200 | not reached |  |
| P201 | not reached |  |
| P202 | not reached | the probe was set up wrongly |
| P203 | not reached |  |
| P204 | not reached |  |
| P205 | not reached | the probe was set up wrongly |
| P206 | not reached |  |
| P207 | held | in a probe: only the refusals just over 4 GiB of input and 1 GiB of state |
| P208 | not reached | the probe was set up wrongly |
| P209 | not reached | the probe was set up wrongly |
| P210 | not reached |  |
| P211 | not reached |  |
