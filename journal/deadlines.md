# One deadline for each run

## The problem

A [lease](leases.md) began when a run reached a slot, and the worker said how many slots it had. On 1fffd0c:

- One core that claimed one more slot at each grant made the night last 52 hours.
- The referee timed the batch's first job alone. When that job crashed at once, every honest run timed out, and the ratio was 1.48 in place of 1.04.
- Each new leader started every lease afresh. With an election more often than every 20 s, a vanished worker's job waited for ever.
- A lease took the run away and brought suspicion, so it had to be long. 50 short jobs behind a large batch waited 17 s for stallers.

## The choice

A deadline is logged with the grant or the draw, on a clock that the ledger keeps (97faf59†). Missing it takes nothing from the worker: the run goes on and may still
count, and the job is drawn again. So it can be short, at about twice the expected run, and it does the work of both the lease and the spare. A run is taken back, with suspicion,
only when it stops making progress. That cannot happen to an honest worker because of a bad estimate, since a program has a limit on the time of one step.

The referee times three jobs, and ignores any that fails. A deadline uses the slowest of them.

| in the simulator | before | now |
| --- | --- | --- |
| The first job crashes. | Every honest run times out. | Nobody is suspected. |
| Runs differ a hundredfold. | not measured | Nobody is suspected. |
| An election every 8 s, and a worker vanishes. | The job never ends. | 12 jobs of 10 s end in 61 s. |
| 50 short jobs behind a large batch. | 17 s | 5.9 s |

## When should a deadline double?

A job may really be long, so its deadlines must grow. But every doubling is also a gift to the next staller. Each figure is one run of 4,000 jobs on 300 slots.

| rule | ratio when a tenth of the weight hogs the last runs | when a tenth is slow and claims to be fast | when runs differ a hundredfold |
| --- | --- | --- | --- |
| Double at each miss. | 1.086 | 1.014 | 1.733 |
| **Double from the third miss on.** | **0.975** | **1.014** | 1.733 |
| The same, but with no longer deadlines in the middle of a batch. | 1.034 | 1.053 | 1.733 |

The honest machines alone take 1.03 to 1.04, and a ratio is under 1 when the attackers have done honest work first. The last column does not tell the rules apart: it is the
two runs of the longest job, at the end of a short batch. Longer deadlines in the middle of a batch cost no time, since nobody is waiting. We think that they also help because a staller's budget stays used up for longer.

## What we got wrong

- **We dropped the leader's own check on claims of speed**, because the odds no longer depend on it. But time does. Slow machines that claimed to be fast won draws that they could not
  start, and the night took 1.25 times as long. A run now counts as at least as long as the leader saw it take, and a party that lets draws lapse ranks lower (e2a7480†).
- **We capped the fleet's vote on the run time at four times the referee's.** A model that slows down after its first steps would then have made every run late. Claims of progress keep that cap, and finished runs do not.
- **Stallers doubled a job's deadline a thousandfold** after two honest parties had finished it, and a new leader took back honest long runs before it had timed the batch. An independent attack found both (0e2a3e2†).

## What is left

A deadline is much shorter than the old lease, so an honest worker loses its place in the pair sooner: after about 3 s and two to four runs, where it had 10 s and up to eight runs.
[The missed draw](second-draws.md) must be made up for, and the late run still raises an alarm. In a batch with `--both-at-once` there is only the alarm.
