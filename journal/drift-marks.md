# A drift marks its worker for a number of results

## The problem

Two honest machines that drift alike agree on a wrong root, and only a delivery can notice. Two fixes had narrowed that
([known-19](bugs/known-19-drifting-alike.md), [break-ledger-2](bugs/break-ledger-2-known-drifters.md)): any drift verdict marked its worker for good, and a job on
which only marked workers agreed got a trusted replay.

In `measure/accept night` every honest worker drifts once in 400 runs. So soon all were marked. A fifth of that night took 1.52 to 1.60 times the ideal at
f12b5150, where 7d183a9 took 1.06 to 1.08. The coordinators ran 21 to 28% of the jobs. Trusted work grew with the jobs, and not with the drifts.

## The rule

[Recalls, alarms and drift](../docs/internals/recalls.md#drift) has it in full, and the code is `internal/protocol/trust/drift.go`.

- A drift after the first stretch marks for good, as before. It shows that this machine can drift where nobody looks.
- A drift in the first stretch adds 16 to a count, and each accepted result takes one off. The worker is marked while the count is above 0, or above 12 in a long run.
- The mark reaches as many results back as forward. No mark counts in an executable, and a trusted worker's never ends.

One drift can cause at most 16 replays after it for each of its two counts, and as many before it as the count then is. It causes those only where the other worker is marked too.
A machine with other arithmetic drifts in nearly every long run, so its count only grows.

## The options

The shares are of all jobs, at one drift in 400 runs, beyond the 0.5% that the drifts' own jobs need. The night's limit is 0.1%. Rows that say "by arithmetic" were not built.

| rule | other replays | why not |
| --- | --- | --- |
| Mark for good (f12b5150). | 21 to 28% of a fifth of one night, and rising | This is the fault. |
| Mark only where a delivery may miss. | 0 | Three tests of the closed cases fail. A drift that shows in one job can hide in a shorter one. |
| Re-run more stretches of a marked pair's run. | a fixed share of every job, once all are marked | It still grows with the jobs, and finds a drift in mid-run only by luck. |
| Give the worker the same input again, and mark it if it repeats its drift. | as the first row | The night's drifters choose by input, so all repeat it. |
| A count, and a look back over a whole day. | about 50 for each drift in a full night, by arithmetic | The look back costs far more than the mark. |
| A count of 16 for runs of any length. | 0.48%, by arithmetic | It is over the limit. A long run's delivery re-runs 64 steps at each end, so it needs less. |
| A third, unmarked worker in place of the replay. | 0 | It needs a new kind of draw, and a replay all the same when nobody is unmarked. |
| Rank unmarked workers first. | | Colluders never drift, so they would come to win every draw. |
| A count of 16, or 4 in a long run. A job that once waited for a replay keeps waiting. | 0.21% in thirty simulated nights | See below. |
| **The same, but a job waits only while the marks last** (a2b6525d). | **0.07% in those nights, and 0.003% with another seed** | |

**Our wrong guess.** The first build lowered the count at acceptance, and we had proved a bound of 16 on paper. But a job that waits for a replay is not accepted. Two large machines
that were marked together kept agreeing, and queued one replay after another. On 100 slots with one trusted slot, one night had 47 such replays and took 18 hours, where the others took 6.
Now the wait is worked out afresh each time, until a replay has begun. The later jobs still wait for the first few to be confirmed, and then go on without a replay.

## What an attack on paper changed

An independent check read the rule before it was built.

| it found | what we did |
| --- | --- |
| A steady drifter works off its count in a program that has no sums. | There are two counts: one for all step functions, and one for that program. |
| A drift that first shows in the last stretch is rare, so the next is likely to be hidden. | It marks for good. |
| A machine with many slots has old runs that work the count off at once. | Kept. Each of those agreed with an unmarked worker or a replay, so it is real evidence. A steady drifter has no such runs. |
| If the first of two drifters has worked off its mark before the second is seen, their shared result is not replayed. | We first kept this, since to count every partner that has ever drifted would replay 2% of the night, by arithmetic. An independent check then showed it on real processes, and found the cheap mend: each attempt that a mark reaches is stamped, and the stamp stays. |
| "Marked for good" is false of a machine that drifts only often. | True. The count is a random walk. At a rate of one half, four clean results end its first mark for long runs one time in 16. |

## What is given up

Two machines have each drifted only in a first stretch, and one has since agreed on 16 results, or 4 for a long run. If both then drift alike in one job, and only where its
delivery does not look, the result is accepted. They are then like two machines that were never seen to drift. No rule can catch that pair and also bound its replays by the drifts, since it
looks the same as every other pair of that fleet.

Marks for good still cost a replay for each job of two such workers. A program whose drift is usually hidden, or whose runs have under 150 steps, can earn many of them.

## Measured

On real processes, [a fifth of `night`](runs/a-fifth-of-the-night-on-87d1aa94.md) went from 1.38, 1.41 and 1.44 to 1.118, 1.127 and 1.117, and the coordinators' share from 24 to 27% to under 2%.
Those builds differ in more than this rule, but the other replays fell from 23 to 32% of the jobs to 0.1%, 0.175% and none. The second of those misses the limit of 0.1%.

The rest are simulated, with every machine drifting in one run of 400.

| night | result |
| --- | --- |
| 3,000 jobs on 16 machines, which is the test in CI | Only the 12 jobs with a drift had a replay. With marks for good, 877 others did. |
| The lab's, at full size, with 29 trusted slots, on the first build | It ended after 6 h 50 min. Of 40,000 jobs, 218 had a replay, 26 of them for marks. |
| Thirty nights of 1,333 jobs on 100 slots, one trusted, seed 1 | The first ten have a median of 6 h 21 min, and the last ten of 6 h 19 min. 196 drifts caused 29 other replays. The worst night took 8 h 39 min, with 25 replays on its one trusted slot. |
| The same, seed 2 | 8 h 6 min and 8 h 1 min. 199 drifts caused 1 other replay. |

    go test ./internal/testbed/sim -v -full -run ThirtyNights

## Stored marks

An upgrade reads every job. A worker keeps its mark for good if any job shows it wrong after a first stretch, or holding a wrong result. The others get a count from the moving average that their admissions already had.
