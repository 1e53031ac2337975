# An independent check of the promises, on 88c8937c

Four recorded runs had 38,525 calls, 186 faults and 1,945 jobs. Of 211 promises, 75 held, 26 broke and 110 were not reached. Each id here is that of a bug whose file begins with `b2-`.

"Held" is often in part, and says nothing against other testers' finds.

| id | | where |
| --- | --- | --- |
| P1 | held | in the recorded runs; hints-7 could break it, but was shown for a batch, not a result |
| P2 | broke | K6 (unseen_drift_alike), and hints-3 |
| P3 | held | in the recorded runs |
| P4 | held | in the recorded runs |
| P5 | held | in the recorded runs |
| P6 | held | in the recorded runs |
| P7 | held | in the recorded runs |
| P8 | broke | known: a step function's silent liar gets only a range |
| P9 | broke | K6 (unseen_drift_alike), and hints-3 |
| P10 | held | in the recorded runs |
| P11 | held | in the recorded runs |
| P12 | held | with a few disputes, not 6,000 |
| P13 | broke | hints-5 |
| P14 | held | in the recorded runs |
| P15 | broke | hints-4, hints-7, each with a flipped bit |
| P16 | broke | hints-7 |
| P17 | broke | hints-7 |
| P18 | broke | core-5, run again |
| P19 | held | in the recorded runs |
| P20 | broke | hints-7 |
| P21 | not reached |  |
| P22 | held | in the recorded runs |
| P23 | held | in the recorded runs |
| P24 | held | in the recorded runs |
| P25 | broke | record-8, again in the record |
| P26 | broke | hints-1, hints-7, hints-8 |
| P27 | not reached |  |
| P28 | held | in the recorded runs |
| P29 | held | in the recorded runs |
| P30 | held | in a scenario of check/ |
| P31 | held | in the recorded runs |
| P32 | held | in the recorded runs |
| P33 | held | in the recorded runs |
| P34 | not reached |  |
| P35 | broke | hints-5 |
| P36 | held | in the recorded runs, by a new rule |
| P37 | held | in a scenario of check/ |
| P38 | broke | core-3, run again |
| P39 | held | in the recorded runs |
| P40 | held | in a scenario of check/ |
| P41 | not reached |  |
| P42 | not reached |  |
| P43 | not reached |  |
| P44 | held | in the recorded runs, by a new rule |
| P45 | held | in a scenario of check/ |
| P46 | not reached |  |
| P47 | not reached |  |
| P48 | not reached |  |
| P49 | held | in a scenario of check/ |
| P50 | broke | core-2, run again |
| P51 | not reached |  |
| P52 | not reached |  |
| P53 | broke | hints-6 |
| P54 | held | in the recorded runs |
| P55 | held | in the recorded runs |
| P56 | held | in a scenario of check/ |
| P57 | not reached |  |
| P58 | not reached |  |
| P59 | not reached |  |
| P60 | held | kit/odds.sh, with a small sample |
| P61 | broke | core-1, run again |
| P62 | not reached |  |
| P63 | held | in a scenario of check/ |
| P64 | held | in a scenario of check/ |
| P65 | broke | K31 (forged_end_endless) |
| P66 | not reached |  |
| P67 | not reached |  |
| P68 | broke | core-1, run again |
| P69 | held | in the recorded runs |
| P70 | held | in the recorded runs |
| P71 | broke | core-1, run again |
| P72 | held | in the recorded runs |
| P73 | held | in a scenario of check/ |
| P74 | broke | hints-3 |
| P75 | held | in the recorded runs, by a new rule |
| P76 | held | in the recorded runs, by a new rule |
| P77 | not reached |  |
| P78 | not reached |  |
| P79 | not reached |  |
| P80 | held | in the recorded runs |
| P81 | held | in the recorded runs |
| P82 | held | in a scenario of check/ |
| P83 | not reached |  |
| P84 | not reached |  |
| P85 | held | in the recorded runs, by a new rule |
| P86 | broke | hints-2, hints-9 |
| P87 | held | in the recorded runs |
| P88 | held | in the recorded runs |
| P89 | held | in the recorded runs |
| P90 | held | in a scenario of check/ |
| P91 | broke | K43 (lost_directory), a stated exception |
| P92 | held | in the recorded runs |
| P93 | not reached |  |
| P94 | not reached |  |
| P95 | not reached |  |
| P96 | not reached |  |
| P97 | held | in the recorded runs |
| P98 | not reached |  |
| P99 | not reached |  |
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
| P151 | held | in the recorded runs |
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
| P165 | broke | hints-6 |
| P166 | broke | hints-4 |
| P167 | held | in a scenario of check/ |
| P168 | not reached |  |
| P169 | broke | K1 (old_images_one), a stated exception |
| P170 | held | in a scenario of check/ |
| P171 | held | in the recorded runs |
| P172 | not reached |  |
| P173 | held | in a scenario of check/ |
| P174 | held | in a scenario of check/ |
| P175 | held | in a scenario of check/ |
| P176 | held | in a scenario of check/ |
| P177 | not reached |  |
| P178 | not reached |  |
| P179 | not reached |  |
| P180 | not reached |  |
| P181 | not reached |  |
| P182 | not reached |  |
| P183 | not reached |  |
| P184 | not reached |  |
| P185 | held | in a scenario of check/ |
| P186 | not reached |  |
| P187 | not reached |  |
| P188 | not reached |  |
| P189 | not reached |  |
| P190 | not reached |  |
| P191 | held | in hints-3's set-up |
| P192 | not reached |  |
| P193 | not reached |  |
| P194 | held | in the recorded runs |
| P195 | held | in the recorded runs |
| P196 | broke | record-8, again in the record |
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
| P209 | not reached |  |
| P210 | not reached |  |
| P211 | not reached |  |
