# An independent check of the promises, on f095d7c4

Five recorded runs had 44,267 calls, 220 faults and 4,691 jobs, and broke no rule. They had three or five nodes, with and without a bucket. None raised an alarm, not even the two with colluders.
Four more runs, with a checker of their own, had 4,938 calls, 165 faults and 298 drops on three nodes, where the first batches were over a day old. That day passed on one node with a fast clock, and the cluster then grew.
Two of these dated every stored copy four hours back all the time, and one had a bucket. Their only complaints were two backups that a drop at their very start made incomplete, as the documents allow.
Beside them ran 25 scenarios of check/ with the seed 97, and about 15 probes. Four scenarios broke rules, each as check/expected.toml lists.
Of 211 promises, 80 held, 9 broke and 122 were not reached.

"Held" is often in part, and says nothing against other finds. A probe tries one or a few cases. No script of an earlier bug was run, so a promise that an open bug breaks, such as P72, P81 or P106, can be "held" here.
The rules of the five runs were those of the earlier checks, and no flaws were planted in any record.

P44, P47, P85, P93, P192 and P209 were reached on neither aa810495 nor 73c1dd27, and are reached here, most only in part. P38, P43, P67, P76, P83, P98, P99, P172 and P173 were not reached on aa810495.

| id | | where |
| --- | --- | --- |
| P1 | held | in the recorded runs |
| P2 | broke | K6 (drift_looked_back_soon), a stated exception |
| P3 | held | in the recorded runs |
| P4 | held | in the recorded runs |
| P5 | held | in the recorded runs |
| P6 | held | in the recorded runs |
| P7 | held | in the recorded runs |
| P8 | broke | known: a step function's silent liar gets only a range (colluders, false_leg_dropped_ocean, heir_gambles_ocean) |
| P9 | broke | K6 (drift_looked_back_soon), a stated exception |
| P10 | held | in the recorded runs |
| P11 | held | in the recorded runs |
| P12 | held | with a few disputes, not 6,000 |
| P13 | not reached |  |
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
| P25 | held | in the recorded runs and full_disk_three; but see b2-nightly-1 and b2-nightly-5 |
| P26 | not reached |  |
| P27 | not reached |  |
| P28 | held | in the recorded runs |
| P29 | held | in the recorded runs |
| P30 | not reached |  |
| P31 | held | in the recorded runs |
| P32 | held | in the recorded runs |
| P33 | not reached |  |
| P34 | not reached |  |
| P35 | not reached |  |
| P36 | not reached |  |
| P37 | not reached |  |
| P38 | held | in a probe: an audit of a dropped batch convicted both absent colluders at their step, also after a restore |
| P39 | held | in the recorded runs |
| P40 | not reached |  |
| P41 | not reached |  |
| P42 | not reached |  |
| P43 | held | in the scenario conviction |
| P44 | held | in the scenarios late_paused, lost_check_late_ocean and dismissed_quarantined |
| P45 | not reached |  |
| P46 | not reached |  |
| P47 | held | in a probe with a fast clock: the job ended as unresolved; the length of the wait was not measured |
| P48 | not reached |  |
| P49 | not reached |  |
| P50 | not reached |  |
| P51 | not reached |  |
| P52 | not reached |  |
| P53 | held | in the recorded runs |
| P54 | held | in the recorded runs |
| P55 | held | in the recorded runs |
| P56 | held | in the scenario false_leg_dropped_ocean |
| P57 | held | in a probe: only an audit of a run in legs, a day after its drop |
| P58 | not reached |  |
| P59 | not reached |  |
| P60 | not reached |  |
| P61 | broke | b2-nightly-3, which is new |
| P62 | not reached |  |
| P63 | held | in the scenarios colluders, doubts and chain_in_doubt_dropped, and in probes |
| P64 | held | in the scenarios colluders, doubts and chain_in_doubt_dropped, and in probes |
| P65 | held | in the recorded runs |
| P66 | held | in the scenario doubts, and in a probe of `reinstate` |
| P67 | broke | b2-nightly-3, which is new |
| P68 | not reached |  |
| P69 | held | in the recorded runs |
| P70 | held | in the recorded runs |
| P71 | held | in the recorded runs |
| P72 | held | in the recorded runs |
| P73 | not reached |  |
| P74 | not reached |  |
| P75 | not reached |  |
| P76 | held | in the scenario outage_killed |
| P77 | not reached |  |
| P78 | not reached |  |
| P79 | not reached |  |
| P80 | held | in the recorded runs |
| P81 | held | in the recorded runs |
| P82 | not reached |  |
| P83 | broke | in spirit: b2-nightly-1, which is new. The job fits no node, rather than no worker |
| P84 | not reached |  |
| P85 | held | in the scenario hints_rotten |
| P86 | held | in the scenario strangers |
| P87 | held | in the recorded runs |
| P88 | held | in the recorded runs |
| P89 | held | in the recorded runs |
| P90 | broke | b2-nightly-4, which is new: only an output with an alarm |
| P91 | held | in a probe: a lost gathered input |
| P92 | held | in the runs of drops; b2-operator-2 was not run again |
| P93 | held | in part, in the runs of drops and in probes: young blobs stayed, and so did the inputs that a recall or evidence needed |
| P94 | not reached |  |
| P95 | not reached |  |
| P96 | not reached |  |
| P97 | held | in the recorded runs |
| P98 | held | in the run of drops with a bucket, and in empty_disk_and_bucket_one |
| P99 | held | in the run of drops with a bucket: only the move |
| P100 | not reached |  |
| P101 | not reached |  |
| P102 | not reached |  |
| P103 | not reached |  |
| P104 | not reached |  |
| P105 | held | in the recorded runs |
| P106 | held | in the recorded runs |
| P107 | not reached |  |
| P108 | not reached |  |
| P109 | not reached |  |
| P110 | held | in the recorded runs |
| P111 | not reached |  |
| P112 | held | in the recorded runs |
| P113 | not reached |  |
| P114 | not reached |  |
| P115 | not reached |  |
| P116 | not reached |  |
| P117 | not reached |  |
| P118 | not reached |  |
| P119 | not reached |  |
| P120 | not reached |  |
| P121 | held | in the recorded runs |
| P122 | not reached |  |
| P123 | not reached |  |
| P124 | held | in the recorded runs |
| P125 | not reached |  |
| P126 | not reached |  |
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
| P138 | not reached |  |
| P139 | not reached |  |
| P140 | not reached |  |
| P141 | not reached |  |
| P142 | not reached |  |
| P143 | not reached |  |
| P144 | held | in the recorded runs |
| P145 | held | in the recorded runs |
| P146 | not reached |  |
| P147 | held | in the recorded runs |
| P148 | not reached |  |
| P149 | not reached |  |
| P150 | not reached |  |
| P151 | broke | b2-nightly-2, which is new: no receipt or backup can be made. Those that were made held |
| P152 | held | in the recorded runs |
| P153 | held | in the recorded runs |
| P154 | held | in the recorded runs |
| P155 | held | in the recorded runs |
| P156 | held | in the recorded runs |
| P157 | not reached |  |
| P158 | not reached |  |
| P159 | not reached |  |
| P160 | not reached |  |
| P161 | not reached |  |
| P162 | not reached |  |
| P163 | not reached |  |
| P164 | not reached |  |
| P165 | held | in the recorded runs |
| P166 | held | in the recorded runs |
| P167 | not reached |  |
| P168 | not reached |  |
| P169 | not reached |  |
| P170 | held | in the runs of drops: one node grew to three, with no crash |
| P171 | broke | b2-nightly-2, which is new: no receipt or backup can be made. Those that were made held |
| P172 | held | in probes: a full disk, lost blobs, and a drop at the start |
| P173 | held | in a probe, with open audits |
| P174 | not reached |  |
| P175 | not reached |  |
| P176 | not reached |  |
| P177 | not reached |  |
| P178 | not reached |  |
| P179 | not reached |  |
| P180 | not reached |  |
| P181 | not reached |  |
| P182 | not reached |  |
| P183 | not reached |  |
| P184 | not reached |  |
| P185 | not reached |  |
| P186 | not reached |  |
| P187 | not reached |  |
| P188 | not reached |  |
| P189 | not reached |  |
| P190 | not reached |  |
| P191 | not reached |  |
| P192 | held | in a probe with a fast clock: two workers came back with their counts, and the convicted one never expired |
| P193 | not reached |  |
| P194 | held | in the recorded runs |
| P195 | held | in the recorded runs |
| P196 | held | in the recorded runs |
| P197 | not reached |  |
| P198 | not reached |  |
| P199 | not reached |  |
| P200 | not reached |  |
| P201 | not reached |  |
| P202 | not reached |  |
| P203 | not reached |  |
| P204 | not reached |  |
| P205 | not reached |  |
| P206 | not reached |  |
| P207 | not reached |  |
| P208 | not reached |  |
| P209 | held | in part, in a probe: an executable failed at its bound, and 1,500 steps in legs of one step gave the output of a whole run |
| P210 | not reached |  |
| P211 | not reached |  |
