# One file says who took a root's steps

## The problem

At first one machine stood behind each root. Heirs and finishers made that several, and each reader of the ledger learned of only some. The lists for recalls had leavers and finishers, but not a node's own worker.
Acceptance, the end of a recall, audits, alarms and the report looked only at the attempt that held the root.

There was a second gap, in time. A finding recalled the results that its worker had at that moment. A run that was still under way or being checked was accepted later, and nothing came back for it.

Two independent tests of 88c8937c showed twelve bugs of these kinds on real processes. In seven, a wrong output passed after the machine that took its wrong step had been found out.

## The check came first

`ledgertest/found.go` holds every entry to one rule: once a machine is found out, no output that rests on a step which it took before passes as sound, until another run has borne it out.
It goes by what the players say that they inherited, and does not ask whether the output happens to be true. So it does not have to wait for two machines with one fault.

| at 88c8937c | failed |
| --- | --- |
| a new search: each part that a machine can have in a run, against each way of being found out, at every moment | 40 of 49 pairs |
| the simulator's nights of faults | 9 of 300 seeds |

The old search could not have found them. It has one job, and these bugs need a finding in another.

## The options

| who took the steps | |
| --- | --- |
| Mend each reader. | That is how the bugs came about. |
| The heir signs how many sections it has inherited. | A liar would claim them all. It also changes what is signed. |
| **The heir has inherited what it has in common with the prefix that it was offered.** | Chosen. Both outlines are signed already, and the leaver has answered for those very sections. |

| a run from before a finding | |
| --- | --- |
| may not vouch | The job would need a new draw while the root still stands. |
| goes by `confirms_from` | That horizon has no end for a worker that got no verdict, so all its future results would be recalled. A hostile step function can bring that on honest workers. |
| **is accepted, and recalled at once, by a horizon of its own** | Chosen. It ends as if it had been accepted a moment earlier. |

Only the chosen ones were built. `game.Takers` and `game.Culprit` are the one answer, and `sound_from` is the horizon.

A trusted worker that is exposed now loses its trust. Otherwise it would replay its own recalled results, with the same fault. A node's own worker cannot be left out like that, and a step function that does not repeat itself can have it refuted at will.
Each time would void all its replays and stop those under way. So in a step function it takes a fault verdict, or a wrong finish, which can get none.

## What went wrong on the way

- Sending a wrong result's penalty to the leaver left the heir's other results alone. An heir could then have made each gamble behind a pawn. Both are recalled now.
- Counting leavers among a dropped result's vouchers made one sound leaver enough to spare it. The rule needs one run whose machines are all sound.
- An heir must not be offered the prefix of a machine that is no longer believed. Its root would never count, and with two parties neither would the next heir's.
- `trusted.sh` trusted any of its workers that was not trusted, so it would have undone the loss of trust within 20 s.

All four were found by reading the change.

## What it costs

An heir that started at step 0 still counts as resting on its leaver, so a finding on the leaver costs it a run. A refuted lie in a recall now costs one run for each result of its worker.
The ledger has three new fields, and a conversion that reads every job once.

## A test that passed by luck

The scenario `bad-hardware` failed after the change: its one night took 1.68 times as long as a sound one, where the limit was 1.4. We first suspected the new recalls. Then we played ten seeds on both versions.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: times as long | 1.21 | 1.28 | 1.19 | 1.38 | 1.13 | 1.59 | 1.59 | 1.80 | 1.60 | 1.79 | 1.46 |
| flips | 8 | 11 | 7 | 13 | 5 | 25 | 14 | 18 | 11 | 15 | 12.7 |
| after: times as long | 1.68 | 1.42 | 1.40 | 1.52 | 1.31 | 1.25 | 1.30 | 1.76 | 1.42 | 1.31 | 1.44 |
| flips | 12 | 13 | 12 | 15 | 7 | 8 | 11 | 19 | 11 | 7 | 11.5 |

So the limit did not hold before either. Any change to who runs what deals other flips, and the test mostly measured their number. Each flip added 3.6% to the night before, and adds 3.8% now.

Our first replacement limited only what a flip costs, over three nights. Two independent checks rejected it: it bounded no night, and extra runs bring extra flips, which it forgave.

We then counted the recalls of seed 1 by their cause. Of 3,130, there were 2,910 for the results of an exposed or convicted machine, and 32 for a party's doubt, both by rules that are as before.
The other 188 came at acceptance, where 88c8937c had 15 of 1,262. That is where the new rule recalls a run whose machine was found wrong while it waited for its check. We found no needless kind.

The test now plays the seeds 1 to 10. Their mean and their worst may not pass those of 88c8937c, 1.456 and 1.797, and a flip may add 5%. They are 1.436, 1.755 and 3.8%.
To save time, the lengths of the sound nights are recorded, and only one is played again. It takes five minutes of one core on a busy machine, where the three nights took a little over two.
The margin is small against chance: the mean of ten nights varies by about 0.06, so a change to who runs what may well fail it.
The old test had once made us [keep a convict's confirmations](bugs/core2-1-exposed-confirmer.md), which [proved to be a hole](reinstating.md).

## What is left

- A worker that is refuted and gets no verdict is not barred, since silence is no fault. Its later runs vouch. A cheat has the same from a new name, and a faulty machine is convicted the first time that it answers.
- A step function's root that is refuted only in its first or last stretch, with no verdict, recalls nothing. That is what honest drift looks like.
