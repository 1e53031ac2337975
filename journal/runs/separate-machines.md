# The night on separate machines

One machine hides the network: loopback loses nothing, and a killed process keeps its unsynced writes. The aims were a ratio
of at most 1.5 on 100 workers under faults, and of 2.5 on 1,000 machines. **The first was met. The second was never run.**
The largest fleet measured is 3,005 workers on 300 VMs. At `790f358` the ratios were 1.22 under faults, and 1.26 to 1.29 for that fleet.

## Method

100 one-core VMs worked, and three coordinators and the lab had four cores each. Five owners held the honest machines in
shares of 4:3:2:1:1, each with `reorder:rate=0.0025`. Five rogues had an owner each: `lie`, `flip`, `mute` and `stall` at a
rate of 0.1, and `slow:factor=20`. The clock ran from `submit` until `results --out` had finished.

Outside that time, the reference C program (`-O2`) ran every job, an equal share on each VM, for the true outputs and the
bare time. The VMs differ: a run took from 0.148 to 0.212 s, with a median of 0.167 s. So there are two ideals: twice the
summed CPU time over 100 cores, and the runs over the fleet's summed speed. Both count the rogues' cores.

Traffic went through tunnels that use the VMs' own cores, with round trips of 2 ms or more and an MTU of 60,000 bytes. So an
answer is one packet here, and would be three on most networks.

## 100 workers, lost packets and a power cut

40,000 jobs at `f777f3e`, **one run**. The workers' links lost 5% of packets each way. At 101.5 s the leader lost its power,
and its unsynced writes with it, and it was started again 10 s later.

| | |
| --- | --- |
| time | 174.8 s |
| **ratio** | **1.30** (ideal 134.9 s; by summed speed 134.2 s, and 1.30 too) |
| outputs equal to the reference's | 40,000 of 40,000 |
| results read before the cut that changed | 0 of 16,051 |
| lies and flips confessed, and named at their step | 5 and 5, in at most 4 rounds; all the evidence verified offline |
| runs summed in the wrong order, and ruled to be drift | 191 and 191 |
| mute runs, and jobs settled by a trusted replay | 10 and 10 |
| honest workers blamed or under suspicion at the end | 0 |
| longest time with no job seen to end | 2.8 s, at the cut |
| from 90% and from 99% to the last job | 16.7 s and 1.8 s |
| each coordinator | 0.2 to 0.4 of a core (0.5 with one down), and at most 250 MB |

Where the 40 s over the ideal went, going by each VM's CPU counters:

| | about |
| --- | --- |
| A worker spends 0.195 s on a run, with its commitment and messages, against 0.169 s bare. | 21 s |
| Workers used 92 of the 100 cores. Five were the rogues', who were convicted, suspect or asleep. | 14 s |
| The download. | 2.1 s |
| The start, the cut and the tail, at about a second each. | 3 s |

The bottleneck is the workers' own CPU. Two seconds of queued work kept them busy through the lost packets: TCP waits 200 ms
or more to send one again. The restarted node had caught up in 0.4 s, but then stood nearly idle: nodes even out their
workers only in larger fleets.

## The shape of 1,000 machines, at a tenth of the size

Three workers on each of the 100 VMs, the five rogues besides, and 4,000 jobs, with no loss and no cut. A worker then makes
27 runs in all, as it would among 3,000, and the ideal is 13.5 s. Every output and verdict was right in all three runs.

| | first job | 99.9% | last job | with the download | ratio |
| --- | --- | --- | --- | --- | --- |
| `f777f3e` | 0.95 s | 17.1 s | 20.4 s | 20.8 s | 1.54 |
| with early replays | 0.91 s | 17.3 s | 17.3 s | 17.4 s | 1.28 |
| the same again | 0.92 s | 17.3 s | 18.7 s | 19.1 s | 1.41 |

Admission and the depth of the queues had been among the suspects, wrongly: the workers were 98% busy in the second second.
The loss was at the end. In the first run the whole fleet stood idle for 3.3 s while one job waited for a mute liar's
question to time out, since only that brought the trusted replay.

A shorter timeout would put honest machines on bad links under suspicion. Instead, once a batch has nothing left to start,
an answer that is later than a run is long starts the replay at once, and the question stays open (`c5a789f`). A side that
was only late loses nothing, and a liar that does answer is still named. The rogues had new seeds in each run, so the table
is no controlled comparison. In the dispatcher's test of that case, the batch took 5.4 s before and at most 1.5 s after.

## Both again, at `c551e04`

Another 100 VMs, a little slower (0.165 to 0.228 s a run, median 0.177 s), and new seeds. These are all the runs made.
The night lost 5% of packets each way, and the leader lost its power at 96.2 s, for 10 s.

| | the night, 40,000 jobs | a tenth, 4,000 jobs, three runs |
| --- | --- | --- |
| time | 184.5 s | 19.2, 18.8, 18.9 s |
| ideal | 142.8 s | 14.3, 14.2, 14.4 s |
| **ratio** | **1.29** | **1.34, 1.32, 1.32** |
| ratio by summed speed | 1.30 | 1.35, 1.33, 1.33 |
| outputs equal to the reference's | all | all |
| results read at 40% that changed | 0 of 16,031 | 0 |
| lies and flips confessed, and named at their step | 2 and 2 | 5 and 5 in all |
| runs summed in the wrong order, and ruled to be drift | 206 and 206 | 58 and 58 in all |
| honest workers blamed or under suspicion at the end | 0 | 0 |
| results that rest on a trusted replay | 15 (0.04%) | 13, 14, 12 (0.3%) |
| longest time with no job seen to end, up to 90% | 0.5 s, at the cut | 0.2 s |
| from 99% to the last job | 2.3 s | 0.9, 0.5, 0.7 s |
| each coordinator | up to 0.5 of a core and 340 MB | 0.3 to 0.4 of a core, and up to 1.1 at the end |

The bottleneck is still the workers' CPU. In the night their VMs were 94% busy from start to end, the cut included, and the
idle share is about that of the five rogues. A run cost about 0.21 s against 0.178 s bare, and the download took 3.3 s. With
three workers on a VM they were 98% busy. The gap at the cut fell from 2.8 s to 0.5 s, but the ratio did not move.

Two things remain. The restarted node ended with 1 worker, and the others with 54 and 48. And a dispute can outlive its batch:
20 s after the last job, one was still open in the night (it had closed within a minute), and two in each of the last two small
runs, which were then stopped. Every job had its right result by then. These were the three runs in which a rogue went mute.

## 3,005 workers on 300 VMs

The full 40,000 jobs at `c551e04`, with ten workers on each one-core VM, the five rogues besides, and coordinators of eight cores.
No loss and no cut. That is as many workers as 1,000 machines would have had, on 30% of the cores. A bare run took from 0.149 to
0.275 s, depending on the VM. These are all the runs made, each with new seeds.

| | first | second | third |
| --- | --- | --- | --- |
| first job | 3.1 s | 2.9 s | 3.1 s |
| 99.9% | 60.8 s | 61.0 s | 61.4 s |
| last job | 61.2 s | 64.7 s | 67.3 s |
| with the download | 64.3 s | 67.6 s | 70.5 s |
| ideal | 46.4 s | 45.7 s | 46.1 s |
| **ratio** | **1.39** | **1.48** | **1.53** |
| outputs equal to the reference's | 40,000 | 40,000 | 40,000 |
| lies and flips confessed, and named at their step | 3 and 3 | 2 and 2 | 2 and 2 |
| runs summed in the wrong order, and ruled to be drift | 185 and 185 | 200 and 200 | 175 and 175 |
| results that rest on a trusted replay | 45 (0.11%) | 49 (0.12%) | 48 (0.12%) |

No honest worker was blamed or under suspicion at the end, and no result changed once read.

The bottleneck is again the workers' CPU: their VMs were 99% busy from the third second to the sixtieth, and ended about 680 jobs
a second. Each coordinator used about one of its eight cores, a quarter more for its tunnel, about two in the last seconds, and at
most 513 MB. Of the first run's 18 s over the ideal, about 12 are the workers' cost per run (0.22 s against 0.174 s bare), 3 the
download, and the rest the start and the tail.

**The runs differ by a single job.** In the second and third, the fleet stood idle for about 4 and 6 s with 39,999 jobs ended.
That job's history was not among those saved, so the cause is not known. Disputes were open then, and the mute rogue ended
both runs as a suspect. If it was one of its disputes, early replays do not close the whole of that gap.

## All three again, at `790f358`

These are all the runs made at that commit. In each, every output equalled the reference's, no result changed once read, the
evidence of every fault verified offline, and no honest worker was blamed or under suspicion at the end.

**On 100 VMs.** The night lost 5% of packets each way, and the leader lost its power at 98.0 s, for 10 s. The small run came
afterwards, with no loss and no cut, as a rehearsal for 900 VMs: 338 workers, and the coordinators being profiled.

| | the night, 40,000 jobs | 4,000 jobs |
| --- | --- | --- |
| time | 236.2 s | 26.0 s |
| ideal | 193.0 s | 21.5 s |
| **ratio** | **1.22** | **1.21** |
| ratio by summed speed | 1.25 | 1.27 |
| results read at 40% that changed | 0 of 16,036 | not read |
| lies and flips confessed, and named at their step | 2 and 2 | 3 and 3 |
| runs summed in the wrong order, and ruled to be drift | 192 and 192 | 19 and 19 |
| results that rest on a trusted replay | 19 (0.05%) | 20 (0.5%) |
| longest time with no job seen to end, up to 90% | 1.4 s, at the cut | 0.3 s |
| from 99% to the last job | 2.7 s | 1.2 s |
| each coordinator | up to 0.6 of a core and 400 MB | 0.4 of a core, and up to 1.5 at the end |

These VMs were slow and unsteady. A bare run took from 0.185 to 0.359 s, and the mean was 0.241 s before the night and 0.268 s
after it. Slow machines make fixed costs look small, so **the fall from 1.29 to 1.22 is not shown to be the code's doing**.
The workers' VMs were 93 to 94% busy throughout, and the download took 4.0 s. The gap at the cut was longer than the 0.5 s at
`c551e04`, with one cut at each commit to go by. The restarted node ended with no workers, and the others with 47 and 53. Two
disputes of the small run were still open 20 s after its last job.

**3,005 workers on 300 VMs**, laid out as before, with no loss and no cut. A bare run took from 0.148 to 0.230 s. Each night had
seeds of its own, and in the third the coordinators were being profiled.

| | first | second | third |
| --- | --- | --- | --- |
| first job | 2.7 s | 2.4 s | 2.4 s |
| 99.9% | 55.3 s | 55.6 s | 54.9 s |
| last job | 55.5 s | 55.9 s | 55.3 s |
| with the download | 57.5 s | 57.8 s | 57.2 s |
| ideal | 45.7 s | 44.9 s | 44.5 s |
| **ratio** | **1.26** | **1.29** | **1.29** |
| results read at 40% that changed | 0 of 16,141 | 0 of 16,246 | not read |
| lies and flips confessed, and named at their step | 2 and 2 | 2 and 2 | 2 and 2 |
| runs summed in the wrong order, and ruled to be drift | 198 and 198 | 195 and 195 | 197 and 197 |
| results that rest on a trusted replay | 49 (0.12%) | 49 (0.12%) | 51 (0.13%) |

The bottleneck is still the workers' CPU. Their VMs were 99% busy from the second second to the fifty-third, and ended about 745
jobs a second. Of the 12.5 s over the ideal, nearly 9 are the workers' cost per run (0.20 s against 0.169 s bare, where it had been
0.22 s against 0.174 s), 1.6 the download, and the rest the start and the tail. Each coordinator used 0.7 to 0.9 of a core, a fifth of
a core more for its tunnel, up to 2.6 in the last seconds, and at most 595 MB. The referee's examination of answers was a quarter of
the profile, on the leader and on a follower alike.

**No night waited for its last job.** This time the histories of the last twelve jobs to end were kept, but the last came at most
0.4 s after 99.9%, although the mute rogue went mute in all three nights. So the waits of 4 and 6 s at `c551e04` are still
unexplained, and three nights without one do not prove that they are gone.

## 1,000 machines: not run

The machines were asked for three times in one afternoon, and 900 of them once more that night. They never came.

| asked for | cores | failed after |
| --- | --- | --- |
| 1,000 VMs | about 1,000 | 20 minutes |
| the same, over an hour later | 1,028 | 20 minutes |
| 170 VMs, ten minutes after that: 166 of six cores, for three workers on each core | 1,028 | 7 minutes |
| 904 VMs, hours later, for `790f358` | 932 | 18 minutes |

The third would have put the same load on the coordinators, from fewer machines. It was a bet that the number of machines was
the obstacle and not the number of cores, and it used up the time in which half as many cores could have been tried. So there is
no ratio at that size, and no measured bottleneck. Two requests for 304 VMs, of about 330 cores, were each met in 11 minutes.

These are the figures to check it against. At 245 jobs/s the three coordinators used 1.1 cores in all. In their profiles the
largest item was the referee's examination of answers, nearly all of it re-running stretches: 26% on the leader and 35% on a
follower. The dispatcher took 11% of the leader's. Ten times that rate would need about 11 cores. Submitting and downloading
40,000 jobs took 2.8 s, which more workers do not shorten, and which is 0.2 of the ratio when the ideal is 13.5 s.
The 300 VMs agree with that estimate as far as they go: 3 cores in all at 680 jobs/s. But a wait of 6 s for the last job, as seen
there, would add 0.4 more. At `790f358` they used 2.4 cores in all at 745 jobs/s, and submitting and downloading took 2.1 s.

## Mistakes in measuring

- The first small run seemed to have 3,952 wrong outputs. The script drew other winds for 4,000 jobs than for the first 4,000
  of 40,000, so the check was against other jobs. With the reference run on the right ones, all 4,000 matched.
- A rehearsal with hundreds of sleeping workers on one busy machine told nothing. The script gave many of them the same
  name, and the rogues, who did not sleep, took a large share of the work.

## 100 workers on a lab's own build

The same night at `b016479`, with the new scheduler, and with the model as `examples/build/ocean` in the jail. **One run.** The workers' links lost 5% of packets
each way. The leader lost its power after about 80 s, and was started again 10 s later. No owner's size was declared. This time the five rogues shared
the cores of five honest workers. The VMs were AMD EPYC.

| | |
| --- | --- |
| time | 212.0 s, of which the download took 4.4 s |
| **ratio** | **1.254**, so the limit of 1.25 was narrowly missed (ideal 169.1 s; by summed speed 167.9 s, and 1.263) |
| outputs equal to the reference's | 40,000 of 40,000 |
| results read before the cut that changed | 0 of 11,406 |
| lies and flips confessed, and convicted | 2 and 2; the evidence verified |
| runs summed in the wrong order, and ruled to be drift | 195 and 195 |
| mute runs, and those refuted in their absence | 35 and 35 |
| results recalled, and confirmed | 358 and 358 |
| jobs settled by a trusted replay | 0 |
| honest workers blamed or under suspicion at the end | 0 |

On the one worker that we looked at, the jailed runs took 187 s of processor time, and the worker itself 7 s.
