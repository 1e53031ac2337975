# Attacking the scheduler

This is about the scheduler of 1fffd0c and before. Its three tools are now [one simulator](../one-simulator.md), and the figures and commands for
today's scheduler are in [attacking the draw](attacking-the-draw.md).

## The problem

The referee had been attacked from every side, and the scheduler never. Its tests used one-slot workers and runs of a tenth of a
second, and every worker in them meant what it said. We wanted three things: a way to see a whole night in seconds, the same attacks on real
processes, and an independent attempt to beat the new rules with their source in hand.

## Three tools

| tool | real | modelled | good for |
| --- | --- | --- | --- |
| `internal/testbed/night` | ledger, scheduler, referee | workers, network | 40,000 jobs in about half a minute; odds and ratios |
| `sim.Siege` | the same, and both sides of the messaging | time, network, disks, log | a few jobs through crashes and elections, with runs of up to a day |
| `twinstep drill attack` | everything | the time of a run, by sleeping | believing the other two |

We could have let `night` make up the referee's findings, which would have been faster. It runs the real referee on a toy program instead.
So it needed no change when judging in absence and recall arrived, and the auditor checks the five promises at every entry. The toy costs
about half of the simulation's time.

The drill does not estimate the trusted share from the ledger. The coordinators count each step that they take.

## Can they fail?

All three were run on the old scheduler first (d31ec9d). The drill, with runs of 4 s, failed 17 of its 29 cases:

| attack by two owners beside 40 honest machines | old: wrong with no alarm, of 540 | old: unresolved | old: trusted share | new: slowdown | new: trusted share |
| --- | --- | --- | --- | --- | --- |
| none | 0 | 0 | 0.3% | 1.00 | 0.33% |
| careful colluders | 457 | 0 | 4.1% | 1.04 | 0.39% |
| lying colluders | 457 | 0 | 39.0% | 1.00 | 0.38% |
| give-backs | 0 | 0 | 0.3% | 1.04 | 0.33% |
| creeping | 0 | 0 | 50.2% | 1.04 | 0.33% |
| preparing | 0 | 540 | 50.1% | 1.04 | 0.33% |
| random roots | 0 | 0 | 50.2% | 1.04 | 0.38% |
| silence | 0 | 0 | 50.0% | 1.04 | 0.33% |

Each row gives the worst of four cases: true or inflated slots, and one name or fresh ones. The new scheduler (8061966) ran with the defaults: runs of 10 s, and
three coordinators. Left alone it took 1.04 times its ideal, and no case has a wrong output
without an alarm, or an unresolved job. A trusted replay takes no time in the drill, so the old scheduler's times say little.

`night` gave the figures that had been seen by hand: 500 of 540 wrong outputs for careful colluders, 12 hours for 50 one-minute jobs beside one
worker that is "preparing", and 1 run in 8 hours for a server that had been down for 20 minutes, where its twin made 1,008. Those are now 0, 11 minutes,
and 1,005 to 1,011. Our first version of the outage passed on the old scheduler, because all 32 slots timed out together and counted as one
spell. It takes uneven runs to show the fault. Of 300 sieges, 27 never ended.

## What the independent attempt found

Each of these beat a draft of the new rules.

| attack | how it works | gained | the rule now |
| --- | --- | --- | --- |
| runaway | Colluders confirm each other's lies in an instant. Each pair widened their windows, long before an honest run could expose one. | 7,414 of 8,000 outputs wrong | A result earns no more than the time that it was held. |
| stuffing the draw | An accomplice commits a hundred first roots of its own together with the lie. Its tickets could not be spent on its own jobs, so all fell on the lie. | odds of 90%; 8 wrong for 1 exposed | An owner's tickets follow the share of the draw that it may take. |
| choosing by size | An accomplice claims to have room for only the job that it wants. | found by reading | The job is picked before any claim is looked at. |
| laundering | Seven owners lie in one wave. Three others never lie, except to confirm a lie when its recall falls to them. | 6.5 to 10.8 a night | A result of proven colluders needs three other owners. |
| many slow slots | A gang truly declares 750 slow slots, and claims to be fast. | odds of 26% all night | Declared slots count at the speed that they have shown. |
| a chain of recalls | At the batch's end, each of ten owners lies in the recall that the one before set off. | a ratio of 2.0 | A lie in a recall sets off no other. It is now 1.03. |
| an early heartbeat | No attack: a heartbeat before a new leader's first plan left its attempt with a lease that never ran out. | 1 siege in 400 hung | A batch's queue is made when it is first needed. |

## Gambling

The gang has 10% of the real capacity, and reads the ledger, so it knows more than real workers could. Half of the nights have their owners'
sizes declared, and half have an election every five minutes. The strategies are in `gamble_test.go`.

| strategy | wrong, no alarm | wrong, with an alarm | exposed |
| --- | --- | --- | --- |
| always lie | 0 | 94 | 1,320 |
| a wave of instant lies at midnight, laundered | 0 | 210 | 2,656 |
| the same at the start, with many slow slots | 0 | 187 | 1,444 |
| one owner is sacrificed, and nine second its lies | 0 | 37 | 291 |
| accomplices that give back all first attempts | 0 | 7 | 306 |
| be exposed early on purpose, to use up the recall | 0 | 15 | 234 |
| hold commitments back, and lie at the peak of their weight | 0 | 23 | 661 |
| pass a quarter of their runs off as drift | 0 | 25 | 536 |
| one lie at a time under a fresh name, for ever | 0 | 10 | 121 |
| the same as two owners | 0 | 2 | 37 |
| the same, only at the batch's end | 0 | 5 | 15 |
| lie only with the credit to be exposed | 0 | 0 | 10 |
| stop when in doubt, and after a win | 1 | 1 | 17 |
| eight pawns, and two large owners that use their credit | 3 | 0 | 25 |
| nine pawns and one accomplice | 4 | 0 | 14 |

These are totals of two full nights each, which is enough only to tell the timid from the bold. Over 20 nights of a fifth of the size, the last
two left 0.75 and 1.05 a night.

We expected the bold strategies to be the danger, and they are not. One alarm suspends both owners and has their results checked again, so a wave
of lies ends with all of them flagged. The best play is timid: **nine pawns and one accomplice.** A pawn is an owner with one machine, which lies
once. If it wins, it is never exposed. If it loses, the gang has lost next to nothing, and the accomplice, who has nearly all of the gang's weight, is
still beyond doubt. So the gang gets one gamble for each owner that the operator has registered, at the full odds.

In 100 separate nights of 40,000 jobs (8061966), that gang left 88 wrong outputs without an alarm, and had 810 lies exposed. That is **0.88 a night, and
0.11 for each exposed lie**, where the limits were 2 and 0.15. The worst night had 3, and 43 had none. Declared sizes made little difference: 48 to 400
with them, and 40 to 410 without. No night had a false alarm, an unresolved job or an honest attempt timed out.

The same seeds at 6ce58a4, where windows grow faster, were worse: 112 wrong outputs for 786 exposed lies. That is **1.12 a night and 0.14 for each**, and the
worst night had 4. The difference is in the nights with declared sizes, which had 68 to 380, or 0.18; the others had 44 to 406. That is nearly three standard
deviations above the first result, so it may not be chance. We have not found a cause.

## Sabotage

Ten owners with a tenth of the fleet tried 15 ways to do damage (`sabotage_test.go`): blaming the program, using up leases, stretching them, claiming
to be slow or fast, withholding outputs, lying in silence, and setting off recalls. The worst ratio to the honest machines' ideal was 1.06, and the worst
trusted share 0.36% (697e3ff). None raised a false alarm, had an honest attempt timed out, or kept an honest machine from half of its work.

## The real night

40,000 runs of 15 minutes, on 3,000 slots of which 5% leave each hour and 2% are hostile:

| scheduler | sizes declared | defaults |
| --- | --- | --- |
| the old one, with nobody hostile | | 1.06 |
| the old one | the simulation had not ended after nine minutes | |
| the new one, as it first landed (3e53189) | 1.06 | 1.19 |
| the new one (697e3ff) | 1.07 | 1.154 |
| with [faster growth](../windows.md) (6ce58a4), on two seeds | | 1.138, 1.124 |

The limit is 1.15. With the defaults, five owners of about 270 slots each start with small windows. At 3e53189 they were 9%, 16%, 28%, 45%, 68% and 91% busy in
the first six run times, which cost 7% of the night.

## What is left

- **The first draws of a fleet with few, large, undeclared owners.** Before anything is confirmed, every owner has the same weight. Against five
  honest owners, ten hostile ones got 56 wrong outputs for 144 exposed lies in 50 small batches, which is 0.39 for each. With sizes declared it was 12 for 188.
- **A declared size is believed until the owner has shown its speed.** Many slow slots had odds of 27% in the first two run times, and a fair share after.
  In the lab's fleet with no sizes declared, small owners had 15% to 18% while the large ones' windows grew. Pawns that lied at the start got
  0.17 for each exposed lie from the first, in ten small nights. `NoHour` failed on such hours when it was last run whole, and we have left its limit as it is.
- **Credit can be saved over several nights.** Every night here starts with none.
- The toy's lies never fade, so nothing here tries for the one kind of false alarm that the threat model admits.

    go test ./internal/testbed/night -v -full -run 'RealNight|Sabotage|TwoHostile|Blind'
    go test ./internal/testbed/night -v -timeout 1h -nights 100 -run 'TenthOf/^pawns$'
    go test ./internal/testbed/night -v -full -run NoHour      # an accomplice's odds, hour by hour
    go test ./internal/testbed/sim -run Siege -sieges 2000
    twinstep drill attack
