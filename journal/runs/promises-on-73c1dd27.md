# An independent check of the promises, on 73c1dd27

Eight recorded runs had 58,192 calls, 273 faults and 6,395 jobs, and broke no rule. Beside them ran 73 scenarios of check/, about 100 short probes, and 58 scripts of earlier bugs.
Of 211 promises, 132 held, 44 broke and 35 were not reached. An id such as restores-1 is that of a bug of the second round, whose file begins with `b2-`.

"Held" is often in part, and says nothing against other finds. A probe tries one or a few cases. More promises broke than on 88c8937c mainly because the scripts of open bugs were run too, though not all of them.
Of the bugs called hints, only hints-8 was run again. restores-8 breaks no row, but the rule that one lasting operator's token remains.

| id | | where |
| --- | --- | --- |
| P1 | broke | known-2 (old_images_empty), a stated exception; restores-3 |
| P2 | broke | K6 (unseen_drift_alike) |
| P3 | held | in the recorded runs |
| P4 | held | in the recorded runs |
| P5 | held | in the recorded runs |
| P6 | held | in the recorded runs |
| P7 | held | in the recorded runs |
| P8 | broke | known: a step function's silent liar gets only a range (mute) |
| P9 | broke | K6 (unseen_drift_alike), K16 and jail-9, run again |
| P10 | held | in the recorded runs |
| P11 | held | in the recorded runs |
| P12 | held | with a few disputes, not 6,000 |
| P13 | held | in a scenario of check/ |
| P14 | held | in the recorded runs |
| P15 | held | in the recorded runs |
| P16 | broke | restores-3; known-2 (old_images_empty) |
| P17 | broke | restores-3; known-2 (old_images_empty) |
| P18 | held | in the recorded runs |
| P19 | held | in the recorded runs |
| P20 | held | in the recorded runs |
| P21 | not reached |  |
| P22 | held | in the recorded runs |
| P23 | held | in the recorded runs |
| P24 | held | in the recorded runs |
| P25 | held | in the recorded runs, and record-8, run again |
| P26 | broke | hints-8, run again |
| P27 | held | in a probe |
| P28 | held | in the recorded runs |
| P29 | held | in the recorded runs |
| P30 | held | in a scenario of check/ |
| P31 | held | in the recorded runs |
| P32 | held | in the recorded runs |
| P33 | not reached |  |
| P34 | not reached |  |
| P35 | held | in a scenario of check/ |
| P36 | held | in a scenario of check/ |
| P37 | held | in a scenario of check/ |
| P38 | broke | K60, run again |
| P39 | held | in the recorded runs |
| P40 | held | in a scenario of check/ |
| P41 | not reached |  |
| P42 | not reached |  |
| P43 | held | in a probe |
| P44 | not reached |  |
| P45 | held | in a scenario of check/ |
| P46 | held | in a scenario of check/ |
| P47 | not reached |  |
| P48 | held | in a scenario of check/ |
| P49 | held | in a scenario of check/ |
| P50 | held | core-2 and core-4, run again |
| P51 | held | recalls-2, run again |
| P52 | held | in a probe |
| P53 | held | in the recorded runs |
| P54 | held | in the recorded runs |
| P55 | held | in the recorded runs |
| P56 | held | in a scenario of check/ |
| P57 | held | recalls-4, run again |
| P58 | not reached |  |
| P59 | held | in a probe |
| P60 | not reached |  |
| P61 | held | core-1, recalls-3 and recalls-8, run again |
| P62 | held | recalls-6, run again |
| P63 | held | in a scenario of check/ |
| P64 | held | in a scenario of check/ |
| P65 | broke | K30, run again, and K31 (forged_end_endless) |
| P66 | held | recalls-3, run again |
| P67 | broke | K42, run again |
| P68 | held | core-1, run again |
| P69 | broke | record-3, run again |
| P70 | held | in the recorded runs |
| P71 | held | in the recorded runs |
| P72 | broke | clients-20 and operator-2, run again |
| P73 | held | in a scenario of check/ |
| P74 | not reached |  |
| P75 | not reached |  |
| P76 | held | in a scenario of check/ |
| P77 | held | in a scenario of check/ |
| P78 | held | in a probe |
| P79 | held | in a scenario of check/ |
| P80 | held | in the recorded runs |
| P81 | broke | record-5, run again |
| P82 | held | in a scenario of check/ |
| P83 | broke | stress-2, run again |
| P84 | broke | stress-3, run again |
| P85 | not reached |  |
| P86 | not reached |  |
| P87 | broke | false_length, a stated exception |
| P88 | held | in the recorded runs |
| P89 | broke | bytes-6 and record-3, run again |
| P90 | broke | bytes-6 and record-3, run again |
| P91 | broke | clients-12, run again; K43 (lost_directory), a stated exception |
| P92 | broke | operator-2, run again |
| P93 | not reached |  |
| P94 | held | in a scenario of check/ |
| P95 | not reached |  |
| P96 | held | in a scenario of check/ |
| P97 | held | in the recorded runs |
| P98 | held | in a scenario of check/ |
| P99 | broke | operator-3, run again |
| P100 | held | in a scenario of check/ |
| P101 | broke | outside-2, run again |
| P102 | broke | outside-8, run again |
| P103 | held | in a scenario of check/ |
| P104 | broke | bytes-5, run again |
| P105 | held | in the recorded runs |
| P106 | held | in the recorded runs |
| P107 | held | in a probe |
| P108 | held | in a probe |
| P109 | held | in a probe |
| P110 | held | in the recorded runs |
| P111 | held | in a probe |
| P112 | held | in the recorded runs |
| P113 | held | in a probe |
| P114 | held | in a probe |
| P115 | held | in a probe |
| P116 | held | in a probe |
| P117 | broke | last-5, run again |
| P118 | held | in a probe |
| P119 | not reached |  |
| P120 | broke | jail-9, run again |
| P121 | broke | last-1 and last-4, run again |
| P122 | not reached |  |
| P123 | held | clients-8, run again |
| P124 | broke | operator-2, run again |
| P125 | held | in a probe |
| P126 | not reached |  |
| P127 | held | in a probe |
| P128 | held | in a probe |
| P129 | held | in a probe |
| P130 | held | in a probe |
| P131 | held | in a probe |
| P132 | not reached |  |
| P133 | held | in a probe |
| P134 | not reached |  |
| P135 | held | in a probe |
| P136 | held | in a probe |
| P137 | held | in a probe |
| P138 | held | in a probe |
| P139 | held | in a probe |
| P140 | held | in a probe |
| P141 | held | in a probe |
| P142 | held | in a probe |
| P143 | not reached |  |
| P144 | held | in the recorded runs |
| P145 | held | in the recorded runs |
| P146 | held | in a probe |
| P147 | held | in the recorded runs |
| P148 | broke | K26, run again, a stated exception |
| P149 | held | in a probe |
| P150 | held | in a probe |
| P151 | held | in the recorded runs |
| P152 | held | in the recorded runs, after a drop |
| P153 | held | in the recorded runs |
| P154 | held | in the recorded runs |
| P155 | held | in the recorded runs |
| P156 | broke | restores-1 |
| P157 | held | in a probe |
| P158 | held | in a probe |
| P159 | broke | guards-4, run again |
| P160 | broke | guards-4, run again |
| P161 | held | in a probe |
| P162 | held | in a probe |
| P163 | held | in a probe |
| P164 | held | in a probe |
| P165 | held | in the recorded runs |
| P166 | held | in the recorded runs |
| P167 | held | in a scenario of check/ |
| P168 | held | in a scenario of check/ |
| P169 | broke | restores-3; known-2 (old_images_empty) |
| P170 | held | in a scenario of check/ |
| P171 | broke | restores-5, which forgets only a drop |
| P172 | held | in a probe |
| P173 | held | in a scenario of check/ |
| P174 | broke | restores-2, restores-7 and restores-9; rollbacks-2, run again |
| P175 | held | in a scenario of check/ |
| P176 | broke | restores-4 and restores-6 |
| P177 | held | in a scenario of check/ |
| P178 | broke | operator-8 and last-3, run again |
| P179 | held | in a probe |
| P180 | not reached |  |
| P181 | not reached |  |
| P182 | not reached |  |
| P183 | held | in a probe |
| P184 | broke | stress-7, run again |
| P185 | held | in a scenario of check/ |
| P186 | broke | stress-9, run again |
| P187 | not reached |  |
| P188 | broke | fleets-7, run again |
| P189 | broke | hosts-1, run again |
| P190 | held | in a probe |
| P191 | not reached |  |
| P192 | not reached |  |
| P193 | not reached |  |
| P194 | broke | operator-8 and fleets-5, run again |
| P195 | held | in the recorded runs |
| P196 | held | in the recorded runs |
| P197 | broke | fleets-5, run again |
| P198 | held | in a probe |
| P199 | held | in a probe |
| P200 | held | in a probe |
| P201 | held | in a probe |
| P202 | not reached |  |
| P203 | not reached |  |
| P204 | broke | fleets-6, run again |
| P205 | not reached |  |
| P206 | held | in a probe |
| P207 | not reached |  |
| P208 | not reached |  |
| P209 | not reached |  |
| P210 | held | in a probe |
| P211 | not reached |  |
