# Who gets a second attempt

**Replaced** by [a draw in the ledger](draw.md) (97faf59†). The odds here rested on weights, tickets and eligibility, and a worker could move each of them.

## The problem

[Blind pairing](blind-pairing.md) is worth only as much as an accomplice's chance *f* of getting the second attempt. That should be its share
of the real capacity, whatever it does. We measure it with a liar and accomplices who have 10% of the fleet
(`go test ./internal/testbed/night -full -run NoHour -v`).

## The options

| rule | how an accomplice beats it | its chance |
| --- | --- | --- |
| The job goes to the next worker with a free slot, as before. | It frees a slot at the moment of the liar's commit. | not built; it is plainly near 1 |
| Owners are drawn by weight, and the worker takes a job that fits it. | It claims to have room only for the job that it wants. | not measured |
| The job is picked before any claim is read. Weight is the declared size. | It is declared large, is really slow, and boasts of speed. | 26% |
| Declared slots count at the speed that the leader's own clock has seen (3e53189). | It holds back its own first attempts, and commits them with the lie. It may not run those, so all its tickets fall on the lie. | **90%**, and 8 wrong outputs for 1 exposed |
| **An owner's tickets are in proportion to the jobs that it may run (fcc6a89).** | | 4% by that trick, and 10.6% without |

The 90% was found by an independent attack, after we had thought the draw finished.

## The choice

The jobs of a draw are fixed before the tickets are issued. Tickets are spaced evenly along the owners' weights from a random start, so each owner
gets its share to within one ticket. We first drew each ticket on its own. On a small even fleet some owners then stood idle while others had a
queue, and the median ratio was 1.17. With even spacing, 18 of 20 seeds had 1.02, and two had 1.15.

Drawing again gives an accomplice a second chance. So a job waits for its ticket's owner, unless three quarters of the fleet is idle or a lease has passed.

## A vote that fed on itself

A slow owner has less weight, and slowness is measured against the fleet's median, by weight. In the simulator, cheats with half of the weight committed
at once (siege 2534). The honest workers then looked over 1,000 times too slow, lost their weight, and never got it back. Now the median is never
faster than a quarter of the referee's own timing (440106f).

## What it costs

- An owner with half of the fleet ought to be in every job, but the draw also pairs the small owners with each other at first. That cost 2.7 s on
  a batch of 10 s, and 2.3 s on one of 80 s.
- Before any result is confirmed, owners that are not declared all weigh the same. An accomplice's chance was then 15 to 18%.
- At a batch's end, owners that are too slow to finish in time get no tickets, which raises the chance of all the others.
