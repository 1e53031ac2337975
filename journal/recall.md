# Recalling results

**Partly replaced.** [Doubt](doubt.md) replaced the credits and excuses below, and how far back a party's results are recalled. Credits let colluders save up too many gambles.

Since this was written, an audit has become a kind of recall, and a recall that cannot be made is blocked and no longer given up. See
[three reasons for a recall](recall-reasons.md).

## The problem

Two owners who hold both attempts of a job can have anything accepted. With blind pairing the first of them has to gamble, and is caught about
nine times in ten. But being caught changed nothing about the tenth time: a convicted machine's earlier results stayed accepted, with no mark.
In one test night, four results rested only on machines that were convicted later. And a conviction cost only a name, which is free.

The target: colluders with 10% of the fleet leave at most 0.15 wrong outputs without an alarm for each lie that is exposed, and at most 2 a night.
The first figure follows from the gamble. The second needs a limit on how often they can gamble.

## Looking back is not enough

Our first plan only recalled an exposed owner's earlier results. An owner beats that by lying until its first win and then never again: nothing exposes
it afterwards. Ten owners get ten wrong outputs. So an exposure must also have an effect on what comes **after** it.

| what happens to an exposed owner | |
| --- | --- |
| It gets no more work. | One flipped bit would take a third of the fleet away for the night. |
| Its word counts for nothing, for a while. | The same, with the machines still burning power. |
| **Each of its new results is recalled as it is accepted.** | Chosen. It costs one more run for each result, and it uses the machinery that looks back. If every owner is in doubt, the fleet is a third slower and still works. |

Doubt ends by count and not by the clock. An owner earns a credit for each accepted result and pays 1,000 for an exposure, so colluders get one
gamble for 1,000 honest results, whatever the length of a run.

## Is the first exposure excused?

It would be kind to a new owner with one bad machine. But every colluding owner would get the same gift. These are 100 simulated nights each, of 4,000 jobs,
with ten owners who stop after a win (`go test ./internal/testbed/night -nights 100 -shrink 10 -run 'TenthOf/prudent$'`).

| | wrong outputs with no alarm, a night | for each exposed lie | extra runs a night |
| --- | --- | --- | --- |
| each owner starts with one excuse (ada461e) | 1.11 | 0.070 | 651 |
| **an excuse has to be earned** (4bbb58f) | 0.56 | 0.065 | 753 |

We had worked out 1.8 and 0.9. That overlooked that an owner in doubt is no use as an accomplice either. Both rows meet the target, and we took the
safer one: a wrong output costs the lab a month, and the doubt costs an honest owner no blame and the fleet at most 1,256 runs.

Credit was first capped at eight excuses. Ten owners that had been honest for a week could then gamble 90 times in one night, so the cap is now three.

## How far back

Each exposure recalls 256 results, and the next goes on from there. A fixed window in time would let one entry of the log reopen millions of short jobs. A fixed
count would let a wave of lies outrun it. This way a wave is searched as deeply as it is wide. Nothing older than a day is recalled.

The lists of each worker's and owner's results were first rings of keys, which took four more writes for each job (4a2945e). In `drill load` on a busy machine,
a node then took 271 and 264 µs a job, against 252 and 258 before. Now they are linked lists through the jobs' own records, and take no writes (5042ff2).
In three later pairs of runs that came to 298, 310 and 313 µs, against 297, 300 and 303 with no lists.

Recalls are not free where most machines are bad. With 60 faulty machines among 84, and 51 verdicts, 5,243 of the first 15,404 results were recalled. That is a sixth more runs.

## Two attacks that broke the first version

An independent attempt found both in the simulator, within ten minutes. 7597653 mended them.

| attack | before | the change | after |
| --- | --- | --- | --- |
| **Laundering.** Seven owners lie in one wave, and are suspended. Three never lie first, and confirm whichever recalls fall to them. | 6.5 and 10.8 wrong outputs a night | A result whose owners are all suspended for wrong results takes three other owners to clear, even if it was confirmed before. | 0 in four nights of each |
| **Taking turns.** At the batch's end, each owner lies slowly in the recall that the one before set off. | The night took 1.94 times its ideal. | An exposure within a recall costs credit, and recalls nothing further back. That lie could never have been accepted. | 1.03 |

A trusted replay of the colluders' joint results would also have stopped the laundering. We did not want a wave of lies to become a wave of replays.

## When is it an alarm?

Only the referee's own steps can refute an accepted root. A differing run is not enough, or a hostile owner could withhold good outputs. A verdict on one of the
root's holders is not enough either, since a cheat that holds the true root can lose on purpose.

A wrong root can still have the right output, because a flipped bit can fade. One of six lies did so in our own test. So the new run delivers its output, and the
alarm is raised only if that differs. The owners are suspended either way. An audit used to raise an alarm for a faded lie too, and no longer does.

We suspend the owners and not only their machines, since a machine can come back under a new name. That can stop a small cluster until the operator looks. Two owners
with the same wrong run is rare enough, and serious enough, that somebody should look.
