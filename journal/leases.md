# One lease and one hedge

**Replaced** by [one deadline](deadlines.md) (97faf59†). A worker could keep its runs from ever getting a lease, and a spare never saved the wait for one.

## The problem

The scheduler had nine kinds of waiting, each added for one bad night, and each believed a claim. A worker that reported one more step every
3 s kept 180 of 200 jobs open for 12 minutes. One slot that said "preparing" made 50 one-minute jobs take 12 hours. And what ended most waits was a
whole trusted replay, for up to 10% of a workload's jobs.

## The lease

A run has a schedule: each step earns it an equal part of the time allowed, and it may fall behind by a slack. Stalling, creeping and preparing
all break this one rule (3e53189). Being ahead earns nothing, so a worker that vanishes is noticed after the slack alone.

The time allowed cannot come from the fleet, since a batch's first workers may be the cheats. The referee times a few steps of the batch itself.
Claims can lengthen that, and never shorten it. The batch that took 12 hours now takes 11 minutes.

What we got wrong:

- **Honest workers that were five times as slow timed out** on their first run. A worker that has not shown its pace is now taken to be four times as slow.
- **Each attempt in a queue had a slack of its own**, so a staller could use them up one after another. A queued attempt now inherits the delay of the run before it.
- **The lease doubles after each timeout**, in case the job is to blame. Stallers multiplied that by a claim to be 20 times as slow, and held a job of 10 s for
  over half an hour (siege 8 of the simulator). What doubles now is a lease that claims can stretch by four at most (b67857b).

## The hedge

A lease is too long to wait for at the end of a batch. There an idle worker runs a **spare** beside a run that looks late.

| what becomes of a spare | |
| --- | --- |
| It replaces the late attempt if it finishes first. | Not built. Colluders could make their honest partner look late, and take its place. |
| It is cancelled when the late attempt commits. | Built, and broke promise 2 in the simulator (seed 877): the spare was the job's one honest run. |
| **It runs to its end, and the job waits for it. It vouches only if the late attempt ends without a root.** | Chosen. A spare that was not needed can delay its job by up to a run. |

So a hedge saves the run that would follow a timeout, and does not save the lease itself. It is better not to give a batch's last runs to slow
or failing workers at all. Our first rule for that let a slow worker spend its owner's ticket, and `volunteers` had a ratio of 1.35. In the model of
that workload, leaving the ticket to the owner's best worker took the median from 1.16 to 1.08 (fcc6a89). The real workload then had 1.15, in one run (b257561).

No trusted replay races a slow run any more. `small_batches` and `silent` now need none, where 10% and 1.5% of their jobs did.

## What is left

- A root that comes after its attempt timed out is ignored, although it might be of use.
- A new leader starts every lease afresh. If leaders change more often than every 20 s, a vanished worker is never timed out.
- The scheduler has 2,144 lines, and we meant to get below the old 1,864. The waits went from nine kinds to four, but the draw, the windows and the
  referee's timing are new.
