# The scheduler keeps totals and alarms, and does not visit every run

## The problem

An earlier study played 100,000 machines of 4 slots against the scheduler alone. It took 2.3 to 3 cores, on one thread, so plans fell behind and timeouts ran slow.
`lookOut` was 65% of that, and the sweep 18%. Both visited every run. Each heartbeat also matched and refreshed all of its worker's attempts.

The roofline is 25,000 heartbeats a second at 2 µs, and 2,700 runs a second at about 30 µs: 0.13 of a core. The target was 0.25.

## The design

- **Totals.** A worker sums its own runs when it is refreshed, and the sweep sums the workers.
- **Alarms.** A worker whose runs are all on time is calm. A heap has the first moment at which any rule could act on it, or at which it could want another run. Any other worker is checked in every sweep, as before.
- **A sample for rankings.** A large party is ranked by as many workers as it owes runs, and four more: those that come free first.

An alarm is a bound on a dozen rules, and so a second statement of them. To have each rule return its own next time would be exact, and would mean rewriting all of them at once.
`TestNoRuleWouldActOnAWorkerBeforeItsAlarm` therefore applies the rules to the calm workers too. It found one gap at once: an estimate may fall by a little with no refresh. The bounds now allow for that.

## What each change gained

`BenchmarkScheduler/100000x4` has the real ledger and scheduler, 1,000 owners, and runs of two minutes. The figures are shares of a core, by the thread's processor time, without the collector's own threads.
Each is one run, on a machine whose load was about 250. That makes each wait for memory longer.

| | the first 30 s | the next 150 s | longest call |
| --- | --- | --- | --- |
| before, by the earlier study | 2.3 to 3.0 | | |
| views, totals, alarms and the sample | 0.77 | 0.75 | 1.2 s |
| and fewer waits for memory | 0.44 | 0.38 | 0.46 s |
| the same again, at a load of about 120 | 0.35 | 0.34 | 0.76 s |

**The target is missed.** All were run with `GOGC=200`. We did not time the first four apart. In the second step, these parts of a profile changed, in seconds of 180 simulated:

| change | before | after |
| --- | --- | --- |
| A heartbeat reads no job, and 16 workers' records are read together before any is visited | 34 | 6, and 10 for the reading |
| A heartbeat with no news refreshes its worker only eight times in a run, and a job's change only the worker that it concerns | 41 | 9 |
| Workers share one copy of their admissions | 3.7 | under 1 |
| rankings, by the first of these | 12 | 7 |

We had guessed that the visits were the whole cost. Once they were gone, most of the rest seemed to be waiting for memory: one short function, which read a job's number of steps, took 17 s.

## What stands in the way

What is left is spread thin, and is mostly still waits for memory: making views and taking them in 20 s, heartbeats 16, grants 10, draws 9, refreshes after changes 6, the sweep 4. Over half of it grows with the runs that end, and not with the fleet.
A survey for `status` still visits every run, for 1.6 s at this size, and may take 1% of the leader's time.
