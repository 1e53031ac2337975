# The time left comes from the runs under way, or is said to be unknown

**The problem.** Progress counted only jobs that had ended, and a job ends after two runs in turn. So two jobs of 80 s showed 0% for nearly three minutes.
The first rate was one result over all that wait, so a batch of 12 minutes announced 4 h 14 min.

**The rule** (17628fd). The leader already hears each run's step and time. A batch's time left is its remaining runs, times the length of a run, over the slots that
it can use, but no less than one job needs for both of its runs. It is worked out only when somebody asks, and no rule reads it, so a false claim changes only the display.

Both rules watched the same batches, on three nodes and four workers that shared four cores. Each row is one run. The figures are the estimate over the true time left,
taken each second until the last five.

| batch | the old rule's first estimate | the new first estimate came after | least, median, most |
| --- | --- | --- | --- |
| 14 runs of 9 s, a step function | by 21 s, about 3.0 | 1 s | 0.76, 0.95, 1.22 |
| 250 runs of 0.25 s, 5% of messages lost | by 5 s, about 1.2 | 1 s | 0.83, 0.98, 1.11 |
| 6,000 runs of 3 ms, 5% lost | by 5 s, about 1.0 | at once | 0.75, 0.83, 1.01 |
| 3 runs of an executable, 25 s; one fails, and the leader is killed | by 28 s, about 2.5 | 26 s; "unknown" until then | 1.14, 1.26, 1.94 |
| 120 runs of an executable, whose lengths differ fourfold | by 12 s, about 9.0 | 3 s | 0.36, 0.98, 1.68 |

**A wrong guess.** We first trusted the rate of results for all runs under 2 s, and any claim however young. The batch of 0.25 s runs then had
a median of 1.29, and began at 3.5. The limit is now 0.2 s, and a run counts only once it is that old.

**One machine that crawls.** The length of a run was the sum of the times of the runs under way, over the sum of their shares. A run that had crawled for minutes outweighed all the others, and then ended.
An earlier study saw the time left jump between 22 minutes and 8 s. Speeds are now averaged, and a slot whose run is too young to be timed goes at the usual speed.
With one slot of four 300 times as slow, the estimate rose 60 to 143 times. It now rises by a third, which is right (`TestOneCrawlingRunBarelyMovesTheTimeLeft`).

That alone would hide a long job at the end. So once all jobs have started, the time left is at least what each run still needs, but no more than it has had, since one that crawls is run again elsewhere.
On nine workers, one of them 125 times as slow and one stalling, the estimate fell from 51 s to 1 s with no step over 13 s after the first five seconds. It was mostly 0.4 to 0.7 of the truth, on a machine that was getting busier.
With three of nine workers five times as slow, it was 0.6 to 1.7 of the truth after the first 15 s, and up to five times too long before that. With only two slots in use it still moves by a half from one second to the next, since nothing smooths it.

**Executables.** One runs to its exit, so its step says nothing of what is to come. The scheduler guesses from the trial's steps, but the trial may have been
cut off, and the program's record does not say whether it was. A number from that would be invented. If the trial did end, a run takes under 30 s, and the
first to finish soon gives the length. So until then the display says how long the runs have gone on, and that the time left is unknown.

The second run of a job is compared with its first, and any other with the mean of up to 32 finished ones. Short jobs finish first, so that mean starts too low:
0.6 of the truth in the last row. When a run is overdue by more than the batch seems to have left, the time left is unknown again.

**Cost.** A survey reads every worker while the log waits. The leader keeps it for 100 times as long as it took, so surveys take at most 1% of its time.
