# Going round a vanished worker

**Partly replaced.** A late answer is still bypassed. But it now leads to [a witness](absence.md) or another draw, and no longer to a trusted replay, because a cheat could order those for nothing.

## The problem

[An independent check](runs/independent-check.md) saw a batch of three jobs of a few milliseconds take 148 s, and trusted replays rise
from 0.7% to 4.2% of results. Both came from one mechanism. At the end of a batch, any answer that was 0.4 s late started a trusted
replay, once for each job. The dispatcher's tests reproduced each part:

- **It was the dearest remedy for the cheapest trouble.** A late output was replayed, while its other holder stood by. In the
  check's records, replays of jobs that two owners also vouched for rose from 666 to 3,454, which is nearly all of the rise.
- **It had no second try.** If the replay's own node went away, the job was back to 30 s for each holder, begun again at each election.
- **A mute cheat worked on for 30 s** until its first timeout, where it had had 5 s, and each of its lies cost a replay.

## The options

| option | |
| --- | --- |
| A shorter timeout for a worker that has hung up | It suspects sooner, and a new leader cannot tell who has hung up from who has yet to find it. |
| Log when a question was asked, and count from then | Time without a leader would count against workers, and so would a stepped clock. |
| Ask both holders at once | It doubles the referee's work on every job. |
| Silence without suspicion | A merely slow answer is thrown away, so congestion would use up a job's attempts. |
| **Log a bypass: the job goes on as if the answer will never come, and the question stays open** | Chosen, and the only one built (b322b15). |

The ledger already knew what to do about a silent attempt: ask the other holder, run the job again, or call for a replay. A bypass
takes the same steps, costs the worker nothing, and survives an election. The leader waits about as long as the step costs, so an
output's other holder is asked after 0.4 s even when runs take 18 minutes.

A machine that is late in three disputes gets no more work until it answers (c3661dd). Three is the number of timeouts that would
make it suspect. A job that only suspects may run gets a trusted machine instead, which ends
[the simulated night that stalled](simulator.md#real-bugs): in a dispatcher test of that case, 12 jobs took 80 s before and under 20 s after.

## What it gave

Three coordinators on loopback, six honest workers, and a new cheat every 1.2 s that is killed after 12 s. Three clients submit batches of
1 to 150 brief jobs for 50 s. The machine was very busy. This is far more hostile than a real night, so only compare the rows.

| | results replayed | disputes open after the last kill | the last closed after |
| --- | --- | --- | --- |
| before (4de6cc6), three runs | 6.8, 10.5, 8.6% | 176, 226, 212 | 38, 46, 53 s |
| with the bypass, one run | 4.1% | 144 | 30 s |
| and no work for the mute, one run | 0.5% | 10 | 14 s |
| and [no backups](stragglers.md) (71a5f06), two runs | 3.3, 2.1% | 39, 16 | 35, 27 s |

In the last row, seven replays in ten raced the run of a machine that had been killed or had stalled. Nearly all others were for a
side of a dispute that never answered. No job was more than 2 s behind the last kill, in any row. With the leader frozen every
15 s, replays were 8.4% before and 5.0% after, in one run each.

## What we got wrong

- A new leader had timed no run, so it allowed a vanished runner five minutes for a step. It now reads a few of the batch's first jobs.
- "Half of the fleet is still busy" counted attempts, so one stuck machine's queue passed for a fleet, and a test batch took 193 s
  in timeouts. It now counts the slots that are online.
- The disputes drill then failed: within seconds, replays raced the queues of starved machines, and those jobs never had a dispute.
  A wider margin on the forecast did not help, because one slow run makes a whole queue look hopeless. An attempt is now watched for
  that margin before it is raced (71a5f06). The margin is 0.4 s, and grows with the patience for an answer, which that drill sets to
  an hour. The drill was not changed.

## What is left

Each step of a bypass is still timed by one leader. So a job waits for as long as no leader lasts 5 s and a run, or five minutes if
that is less. A dispute that outlasts its job still waits out the full timeout under one leader, but it holds up no result.
