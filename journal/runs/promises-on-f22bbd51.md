# An independent check of the promises, on f22bbd51

Ten recorded runs had 56,148 calls, 372 faults and 4,837 jobs. They had three or five nodes, with and without a bucket. Four had colluders, and three of those raised 24 alarms in all.
Five runs had new users: Python, two labs, repeats of an `exec` whose folder changes, `verify` with its flags, `run`, and `job --out` in mid-run. Workers were rented, paused, trusted and removed.
The new faults were flipped bits in a ledger or log, new machines, and outputs and states that lost every copy.

No complaint of those runs was a fault of the system. Some came from the load script itself, or from a rule that did not yet allow for a lost output or a refusal that was asked for; those were mended between runs.
One run did not finish: two nodes stayed `recovering`, since the bucket had lost blobs that nobody then asked for. That is [by design](../bugs/operator3-7-ready-with-the-wrong-bucket.md).

Beside them ran 50 scenarios of check/ with the seed 131, 13 scripts of earlier bugs, and about 20 probes. Six scenarios broke rules, each as check/expected.toml lists, and the script of one open bug failed.
Two bugs are new. Both came from reading the latest fixes, and were then shown on real processes.
Of 211 promises, 146 held, 11 broke and 54 were not reached.

"Held" is often in part, and says nothing against other finds. A probe tries one or a few cases. A flaw was planted for each of the 19 earlier rules, and each was caught. None was planted for the seven new rules.

83 promises that were not reached on f095d7c4 are reached here. P38, P43, P47, P61, P66, P67, P76, P83, P85, P86, P93, P99, P170, P192, P209 were reached there, and are not here.

| id | | where |
| --- | --- | --- |
| P1 | broke | K2 (old_images_empty), a stated exception. It held in the recorded runs |
| P2 | broke | K6 (unseen_drift_alike), a stated exception |
| P3 | held | in the recorded runs |
| P4 | held | in the recorded runs |
| P5 | held | in the recorded runs |
| P6 | held | in the recorded runs |
| P7 | held | in the recorded runs |
| P8 | broke | known: a step function's silent liar gets only a range (false_prefix_checked_ocean, stalling_mute, trusted) |
| P9 | broke | K6 (unseen_drift_alike), a stated exception |
| P10 | held | in the recorded runs |
| P11 | held | in the recorded runs |
| P12 | held | with a few disputes, not 6,000 |
| P13 | held | in the scenarios drift_often and lone_drifter |
| P14 | held | in the recorded runs |
| P15 | held | in the recorded runs |
| P16 | broke | K2 (old_images_empty), a stated exception. It held in the recorded runs |
| P17 | broke | b2-diaries-2, which is new; and K2 (old_images_empty) |
| P18 | held | in the recorded runs |
| P19 | held | in the recorded runs |
| P20 | held | in the recorded runs |
| P21 | held | in the recorded runs: no closed attempt ever got a root |
| P22 | held | in the recorded runs |
| P23 | held | in the recorded runs |
| P24 | held | in the recorded runs |
| P25 | held | in the recorded runs |
| P26 | held | in the recorded runs, and in damaged_ledger |
| P27 | held | in the recorded runs |
| P28 | held | in the recorded runs |
| P29 | held | in the recorded runs |
| P30 | held | in the recorded runs |
| P31 | held | in the recorded runs |
| P32 | held | in the recorded runs |
| P33 | not reached |  |
| P34 | held | in the recorded runs |
| P35 | held | in the scenarios drift_often and lone_drifter |
| P36 | held | in the scenario stalling_mute |
| P37 | not reached |  |
| P38 | not reached |  |
| P39 | held | in the recorded runs |
| P40 | held | in the scenario hidden_state |
| P41 | held | in the scenario states_are_rotten |
| P42 | not reached |  |
| P43 | not reached |  |
| P44 | held | in the scenario dismissed_revoked |
| P45 | held | in the scenario finished_crashes_ocean |
| P46 | held | in the scenario false_prefix_checked_ocean |
| P47 | not reached |  |
| P48 | held | in the scenario heir_rotten_ocean |
| P49 | held | in the recorded runs, and in no_heir_never and heir_rotten_ocean |
| P50 | held | in the scenario faulty_heir_ocean |
| P51 | not reached |  |
| P52 | held | in the recorded runs: wiped workers came back with new keys |
| P53 | held | in the recorded runs |
| P54 | held | in the recorded runs |
| P55 | held | in the recorded runs |
| P56 | held | in the recorded runs with colluders, whose jobs in legs were audited and lost their states |
| P57 | held | in the recorded runs with colluders, whose jobs in legs were audited and lost their states |
| P58 | not reached |  |
| P59 | held | in the recorded runs |
| P60 | not reached |  |
| P61 | not reached |  |
| P62 | not reached |  |
| P63 | held | in the recorded runs |
| P64 | held | in the recorded runs |
| P65 | held | in the recorded runs |
| P66 | not reached |  |
| P67 | not reached |  |
| P68 | not reached |  |
| P69 | held | in the recorded runs |
| P70 | held | in the recorded runs |
| P71 | held | in the recorded runs |
| P72 | broke | b2-operator-2, which is open: the retry of a gathering job after a drop |
| P73 | held | in the recorded runs with colluders: a full audit left no wrong output without an alarm; and in trusted |
| P74 | held | in the scenarios fading_drift and lone_drifter |
| P75 | not reached |  |
| P76 | not reached |  |
| P77 | not reached |  |
| P78 | not reached |  |
| P79 | held | in the scenario leavers_declared |
| P80 | held | in the recorded runs |
| P81 | held | in the recorded runs |
| P82 | held | in the scenario first_twenty |
| P83 | not reached |  |
| P84 | held | in the scenario wide_among_narrow |
| P85 | not reached |  |
| P86 | not reached |  |
| P87 | held | in the recorded runs |
| P88 | held | in the recorded runs |
| P89 | held | in the recorded runs |
| P90 | held | in the recorded runs |
| P91 | broke | K43 (lost_directory), a stated exception. It held in rotten_input_shared |
| P92 | held | in the recorded runs: a drop left results, verdicts and evidence working; see P72 |
| P93 | not reached |  |
| P94 | held | in the scenario edited_input_bucket |
| P95 | held | in the scenario killed_in_transfers |
| P96 | held | in the scenario garbled_writes_others |
| P97 | held | in the recorded runs |
| P98 | held | in the scenarios taken_back_bucket and old_majority_bucket |
| P99 | not reached |  |
| P100 | held | in the scenario guarded_urls |
| P101 | held | in the scenario bad_cache_bucket |
| P102 | held | in the scenario guarded_urls: only that strangers get nothing |
| P103 | held | in the scenario slow_site_bucket |
| P104 | held | in the scenario slow_site_bucket: only partial downloads |
| P105 | held | in the recorded runs |
| P106 | held | in the recorded runs |
| P107 | held | in the recorded runs: a changed file, row, variable or listing, also after a kill |
| P108 | held | in a probe |
| P109 | held | in the recorded runs |
| P110 | held | in the recorded runs |
| P111 | held | in the recorded runs |
| P112 | held | in the recorded runs |
| P113 | held | in the recorded runs, and in a probe |
| P114 | held | in the recorded runs |
| P115 | held | in the recorded runs, and in a probe |
| P116 | held | in a probe, and in burglars |
| P117 | held | in a probe, and in burglars |
| P118 | held | in a probe: only a variable |
| P119 | held | in a probe |
| P120 | not reached |  |
| P121 | held | in the recorded runs |
| P122 | held | in a probe |
| P123 | not reached |  |
| P124 | held | in the recorded runs |
| P125 | held | in the recorded runs |
| P126 | not reached |  |
| P127 | held | in the scenario burglars |
| P128 | held | in a probe: the job failed, and its neighbour was saved; the reason's text was not read |
| P129 | held | in a probe |
| P130 | held | in the scenario unlike_hosts, on one processor |
| P131 | held | in a probe: the job failed, and its neighbour was saved; the reason's text was not read |
| P132 | not reached |  |
| P133 | not reached |  |
| P134 | not reached |  |
| P135 | held | in a probe: the job failed, and its neighbour was saved; the reason's text was not read |
| P136 | held | in a probe, and in failing_ranks |
| P137 | held | in a probe: the job failed, and its neighbour was saved; the reason's text was not read |
| P138 | held | in the recorded runs: only shell scripts |
| P139 | not reached |  |
| P140 | not reached |  |
| P141 | held | in the scenario failing_ranks |
| P142 | not reached |  |
| P143 | not reached |  |
| P144 | held | in the recorded runs |
| P145 | held | in the recorded runs |
| P146 | held | in the recorded runs |
| P147 | held | in the recorded runs |
| P148 | held | in the recorded runs |
| P149 | held | in the recorded runs |
| P150 | held | in the recorded runs |
| P151 | broke | b2-diaries-1, which is new: no receipt or backup can be made. Those that were made held |
| P152 | held | in the recorded runs |
| P153 | held | in the recorded runs |
| P154 | held | in the recorded runs: only that no command said that history was rewritten |
| P155 | held | in the recorded runs |
| P156 | held | in the recorded runs |
| P157 | held | in the recorded runs |
| P158 | held | in the recorded runs |
| P159 | held | in the recorded runs |
| P160 | not reached |  |
| P161 | not reached |  |
| P162 | not reached |  |
| P163 | held | in the recorded runs |
| P164 | not reached |  |
| P165 | held | in the recorded runs |
| P166 | held | in the recorded runs |
| P167 | held | in the recorded runs: a new machine at the same address; and in move |
| P168 | not reached |  |
| P169 | held | in the scenarios witnessed_images_three and old_disks_three |
| P170 | not reached |  |
| P171 | broke | b2-diaries-1, which is new: no receipt or backup can be made. Those that were made held |
| P172 | broke | b2-diaries-2, which is new |
| P173 | held | in the scenario old_majority_bucket |
| P174 | held | in the scenarios old_majority_bucket and revoked_and_restored_here |
| P175 | held | in the scenarios old_majority_bucket and two_ledgers_plain |
| P176 | held | in the scenario taken_back_bucket |
| P177 | held | in the scenario rehearsal_no_bucket |
| P178 | held | in the scenario there_and_back_f12b5150: only directories and a backup |
| P179 | not reached |  |
| P180 | not reached |  |
| P181 | not reached |  |
| P182 | not reached |  |
| P183 | held | in a probe |
| P184 | held | in the scenario terminated_late_ocean: only after SIGTERM |
| P185 | held | in the recorded runs |
| P186 | held | in the recorded runs: only `--time-limit`; and in worker_limits |
| P187 | not reached |  |
| P188 | held | in the scenario worker_limits: only memory and disk |
| P189 | held | in the recorded runs: `pause` and `pause now` cost no result; and in worker_limits |
| P190 | held | in a probe: only the shared name |
| P191 | not reached |  |
| P192 | not reached |  |
| P193 | not reached |  |
| P194 | held | in the recorded runs |
| P195 | held | in the recorded runs |
| P196 | held | in the recorded runs |
| P197 | held | in the recorded runs: only `program add`. A new file beside the executable does make a new version |
| P198 | held | in the recorded runs |
| P199 | held | in the recorded runs: only `whole` and `as_completed` |
| P200 | held | in the recorded runs: only the failover |
| P201 | held | in the recorded runs: only two `download` calls at once, with no kill |
| P202 | not reached |  |
| P203 | not reached |  |
| P204 | not reached |  |
| P205 | not reached |  |
| P206 | held | in the recorded runs: only the arguments |
| P207 | not reached |  |
| P208 | held | in the scenario failing_ranks: only the 64 ranks |
| P209 | not reached |  |
| P210 | held | in the recorded runs: only the 64 KiB of a request |
| P211 | not reached |  |
