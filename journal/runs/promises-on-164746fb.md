# The new promises, checked up to 164746fb

**The check found no lost data, no false blame, no job that never ended, and no wrong result in a job that had an honest worker.** No process panicked.

An independent check, which wrote none of the product, listed what the documents promise since ca890a20. Those are [the rows](../../check/PROMISES.md) from D231 on.
It wrote `check/parts.py` for them, and played that on real processes. The four cores were shared, and the host had a load of 50 to 300, so no time here means anything.

37 runs ended. They had 2,665 jobs, 18,367 calls and 667 faults, where each damaged file counts as one. **The evidence of all 261 fault verdicts verified offline,** and 25 were retakes.
In `parts.py`, that of a wrong step was also verified in each smaller form that the cluster gave.

| scenario | 37513317 | 5f90fad5 | 9b5cb0d3 | 9a386d86 | 164746fb |
| --- | --- | --- | --- | --- | --- |
| the seed | 51701 | 51702 | 51703 | 51705 | 51706 |
| `amid_parts_of_nodes` | held | | held | held | held |
| `amid_parts_of_workers` | **broke two rules,** by the kit's fault | | held | held | held |
| `storm_of_parts_tide` | held | | held | | |
| `storm_of_parts_basin` | | held | | held | |
| `large_evidence` | held | | held | | held |
| `overtaking_calm` | held | | | | |
| `overtaking_harmed` | held | | stopped, for want of cores | held | |
| `shares` | held | | | held | held |
| `one_side_calm`, `_thin_liar` | held | held | | | |
| `one_side_rot`, `_delete` | held | passed, and tested nothing | held | | |
| `one_side_leader`, `_gone` | | the same | held | | |
| `upgrade_810e1c4c_killed`, always with 51701 | only expected breaks | | only expected breaks | | |
| `upgrade_810e1c4c_stopped` | | | could not tell | | |
| `measure/accept crashes --scale 0.15 --no-limits`, with 51704 | | | held: 1,508 jobs, 4 verdicts | | |

The upgrades had open disputes and recalls, and the nodes were killed again and again while they converted. Every complaint is one that `expected.toml` already lists, and that file is unchanged:
a lie from before the upgrade, or a step function's silent liar, gets no verdict. The colluders' wrong results from before the upgrade were blocked or had an alarm, and `retry` put them right.
The run that could not tell did not get as far as the upgrade, since it had no wrong result without an alarm.

## What was seen

| | |
| --- | --- |
| A state of 4.2 MB on two equal, thin links | The sides sent 5.3 to 5.4 MB between them, with all other traffic. After the nodes lost or spoiled its parts, they sent 8.3 MB. |
| A flipped bit in a state of 16 MB | The machine sent 16 kB in all, and the evidence had 2.9 kB. |
| A lie in that state | The evidence had 26 MB with the state, 3.1 MB with the inputs, and 3 kB with nothing. |
| A lab with 3 parts of 4, against one with six batches and a priority of 9 | It had 71 to 74% of the results, also under a new leader. |

## What went wrong

| what | whose fault |
| --- | --- |
| The first `overtaking_calm` had workers with `--misbehave slow`. One stood aside for 17 s, timed out, and earned suspicion. | The testbed's. That cheat took the pause for work, and slept seven times as long. ebe12ee9 mended it. The run was stopped, and the scenario now has plain workers, so **no run here has checked that mend.** |
| Four of `one_side_*` passed with their fault after the verdict. | [A change in the product emptied them.](changed-tests-after-ca890a20.md) They are mended. |
| Generated code that ends in `fcos; ret` gave the host's bits. | The product's. 725c88b2 mended it. |
| `amid_parts_of_workers` wanted a verdict after both sides were wiped, with no third party to be the witness. It also took the program for `--carry nothing` from a wiped disk. | The kit's. The verdict came once a third party had joined, and `verify` named the file that it lacked. |
| Both of `amid_parts_*` were stopped twice. First they waited for jobs that had only one party. Then the liar was convicted in an earlier job before it got the next. | The kit's. A third party now ends each job before the next, which must then exit 0. The seeds stayed. |

Nobody else has read these changes to the new scenarios.

## Not reached

- D242 and D243: a worker that claims more time aside, or lists false parts. No `--misbehave` does either, nor pads an answer as in the bug that 42f667b8 mended.
- D233, crash loops. Also a lab that declares false lengths, which is [known](../../docs/known-issues.md) to break D232.
- A hostile program against the retake. Parts with a bucket, of a step function, in legs or among ranks. States of over 16 MB.
- An overtaken run that must be saved for its memory, and an upgrade of a large state's dispute.
- Buffered writes were checked with one program, which has one thread. Its build was seen to have the buffer.
- Power cuts, and all the other scenarios of the kit. The storms, the upgrade and overtaking were not played on the last commit.
