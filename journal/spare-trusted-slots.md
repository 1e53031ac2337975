# Give an idle trusted machine the job that would end last

## The problem

A lie costs a check, a dispute and a third run, in turn. A loss costs a check, an opening and a finish. A replay beside them ends either in one run, and [the leader had a rule for that](critical-jobs.md).
But it allowed such replays 1% of a batch's work, which in a batch of 50 jobs is less than one run. So in [the hard nights](hard-nights.md) the trusted machine stood idle through the tail. The rule also had four cases, and took a job at random.

## The rule

One forecast says how long each job still needs, and how much of that a replay would spare. An idle trusted slot takes the job that would end last, if that is after its batch should, and if a replay is a fifth quicker.

A **spare** machine is a trusted one that is not a node, in a fleet that is not mostly rented. It may make 16 such runs in any batch. It also takes two more kinds of job:

- **One whose worker has been away for 2 s.** The run counts as late once the replay has begun, and is closed no sooner than before. While a replay runs, a job with no root takes no draw. So a lost first run becomes late first, and its second voice is drawn before the replay.
- **One that has had no mishap,** in a batch of up to 256 jobs of an executable. The replay runs beside the first run, and the job needs no draw. A lie has no chance there, and an executable cannot drift.

## Options

Each is the mean of 40 simulated seeds. [The gains by themselves](runs/hard-nights-by-change.md) were measured later.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` |
| --- | --- | --- | --- | --- |
| Mishaps only | 1.80 | 1.50 | 1.96 | 1.79 |
| And an ordinary job, once it has its first root | 1.75 | 1.49 | 1.91 | 1.78 |
| **And an ordinary job at any time** | 1.75 | 1.46 | 1.85 | 1.73 |
| The same, but given up for a later mishap | 1.77 | 1.46 | 1.83 | 1.73 |

## It does not wait for a job to be late

A spare machine at first took a job only if that would end after its batch should. So it stood idle for half of `changing_fleet` and `late_turn`, beside a busy fleet.
Since 7ef1fee6 it takes whichever job would end last, still within its 16 runs. These are means of the seeds 101 to 200.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| only a job that would be late | 1.77 | 1.47 | 1.82 | 1.66 | 1.57 |
| **any job** | 1.74 | 1.45 | 1.79 | 1.62 | 1.53 |
| and a check that its drawn party has not started | 1.75 | 1.45 | 1.78 | 1.63 | 1.52 |
| the trusted share of the work, in the first two rows | 8.5%, 9.1% | 4.6%, 7.9% | 20.5%, 21.5% | 6.0%, 8.5% | 3.9%, 7.6% |

## The price, and who pays it

The trusted share of the hard nights' work rises by 1 to 6 points. Their limit counts that machine's time, and it was idle. That is not so everywhere:

| the large night's miniature, simulated | median ratio | trusted work |
| --- | --- | --- |
| before, 60 seeds | 1.37 | 1.9% |
| with 16 runs for mishaps, 60 seeds | 1.34 | 2.7% |
| with ordinary jobs too, 12 seeds | 1.28 | 7.2% |
| **with neither,** 60 seeds | 1.38 | 1.8% |

That night rents its trusted machines as they are needed, and may use 3%. So a fleet that is three quarters interchangeable keeps to the 1%. That is a guess at who pays for what, and an operator may want to say so directly.

## Wrong guesses

- **That a node's idle slots were as good.** Three tests said no: with them a run that was lost at three quarters cost a whole replay, and a node needs its cores for the referee.
- **That a failed test of volunteers came from the new forecast.** It was an older race. A replay was proposed for a late run in the instant in which that committed, and was then owed to nobody. The wait for a run that is about to end makes that rare. The ledger still takes such a grant.

## What stands in the way

In `many_lost` both trusted machines are busy from the first loss to the end. Thirteen lost runs are more than the limit's worth of their time, so only cheaper finishes can help.
In `few_runs` one machine meets about five mishaps of 20 s each. A silent first run also holds up its check for 15 to 20 s, because its prefix is logged only when it is closed.
