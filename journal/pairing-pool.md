# Pairing from a pool of half-done jobs

**Replaced** by [tickets](tickets.md), and those by [the draw](draw.md). The pool gave a job to whichever machine had room, so an accomplice could arrange to be next.

**The problem.** A few owners hold most machines, and a job needs two owners. The most that a fleet can do is
min(half the fleet, the fleet less its largest owner). A worker must also be unable to predict or steer its partner.

These were weighed by argument. Only the last was built.

| option | why not |
| --- | --- |
| Grant both attempts at once, to two free machines | A free machine waits for a second one. With long runs it waits for minutes. |
| Always pair the two owners with most free slots | Optimal, but wholly predictable, and it counts owners for every grant. |
| Give a machine any job that lacks its second attempt, or else start one | Optimal, but the pool holds one job, so two colluders pair up by asking in turn. |
| **The same, from a pool kept stocked at half the fleet's slots, drawn at random** | Chosen. |

The pool balances itself. The largest owner finds the fewest halves that are not its own, so it starts jobs, and the pool
fills with them until everyone else does nothing but finish them. `feed_test.go` checks the bound and the draw.

The price is that a job's second attempt starts about half a run later than it might. Nobody waits for that: the pool
drains as soon as a batch has nothing left to start.
