# Who runs what next

## Pairing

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

## Fetching ahead

A fixed depth is wrong at both ends: one queued run of 0.25 s does not cover an election, and one of 18 minutes sits
behind a slow machine. So the queue is measured in time, 2 s for each slot, from each machine's own measured pace.

A small batch must not wait behind that queue. Its attempts are marked urgent, and go to the front. A batch counts as small
until it has started a job for each slot of the fleet, which needs no state that a new leader would lack.

That left no slack: a machine with a full queue got its first urgent attempt only after a run had ended, and by then it had begun
another of the night's. Now a small batch gets two places at the front of every queue at once (61db4a0). More would bind its last
attempts before anyone knows which machines will be free. With 32 workers that sleep through runs of about 0.42 s, on a busy machine,
50 jobs behind 40,000 took 1.9 to 2.7 s before (median 2.33) and 1.8 to 2.2 s after (median 2.07), five batches each.

## Timeouts and the tail are two things

A timeout that is short enough for the tail brings suspicion on honest machines, and one that is long enough for them
ruins the tail. So a lease is generous, and a straggler is handled apart: once its batch has nothing left to start, an
attempt that is still queued moves to a machine that will get to it sooner, and one that is running is raced.

The first version let both runners of a race commit. [The simulator](simulator.md) found what was wrong with that. Later,
moves went, and [only a trusted replay may race](stragglers.md).

## The tempo of the log

**The problem.** With the commitment cheap, the calm night met its ratio and missed its limit on coordinator CPU: 2.6% of
the ideal against 1.5%. A profile showed little work and much waking: system calls were 23%, the scheduler 19%, and the
referee 4%. Three outboxes and the dispatcher each proposed up to 50 times a second, and
[a round of the log costs the same whatever it carries](log-engine.md).

| option | commit | coordinator CPU a job, side by side on a loaded machine | of the ideal, small night, idle machine |
| --- | --- | --- | --- |
| each proposer waits 20 ms | 379d82e | 16.9 ms | 2.6, 2.7, 2.6% |
| a fixed gap of 100 ms | | not built: it adds 200 ms to every round of a dispute, and to the start and end of every batch | |
| **100 ms while every worker has work queued, else 10 ms** | 28c32d0 | 9.3 ms | 1.7% (one run, of which start-up is a large part) |

The dispatcher already knows whether anyone is waiting: it sees a grant go to an idle slot, a batch begin or end, or a
backlog of disputes. The leader's commit gap is the only knob, since every proposer has one proposal out at a time.

At full size a night with faults still took 0.47 of a core, and each node was waking 2,500 times a second. An attempt cost five
or six messages, two of them a grant and its receipt. A grant for the back of a long queue now rides with the next
acknowledgement (`8c64e92`). The calm night that followed took 0.38 of a core, 1.3% of the ideal. It has no loss and no disputes,
so that does not isolate the gain. The gap later became [200 ms](calm-night.md#the-coordinators-cpu-waking-up).

## Deadlines

The first version compared the leader's wall clock with the time of submission.
[An independent check](independent-check.md) stepped that clock, and a batch with an hour to go ended within a second.
Unresolved is final, so that was a loss that no restart could mend. Now each leader adds its own monotonic time to an age
that it logs now and then. Time without a leader does not count, so a deadline can be late, and is never early by more
than one tick of 200 ms.

## Allowing for a slow fleet

[The storm drill](drills.md) showed that a fixed timeout fails starved workers by the dozen, and the fix added 16 usual
answers to every timeout. The same independent check then saw a job wait 111 s in a healthy cluster. We read three causes
from the code: waits that spanned an election counted as slow answers, the allowance was paid to workers that had hung up,
and it was added to the base timeout rather than compared with it. All three are gone.

## Silence, or loss?

That change took away some margin, and the storm drill then failed in CI on a loaded machine: at 20% loss, one of 1,815
disputes was abandoned. The margin had only hidden a race. A worker under load repeats itself every second or more, so 5 s
holds about five tries, and one answer in a few thousand loses all five.

| option | three storms at once, on a busy machine |
| --- | --- |
| Tell the cases apart: 5 s for a worker that has the question and keeps reporting, 14 s for one that may be losing messages (a1219bd) | 5 of 6 failed, abandoning 2 to 23 disputes |
| 20 s for everyone, and a trusted replay as soon as a late answer holds up the end of a batch | with 32 busy loops and a test run as well: 1 of 3 failed, by one dispute; rounds took up to 22 s |
| **The same with 30 s** | under that same load: 3 of 3 passed; rounds took up to 16 s |

The first rested on a wrong guess: that a worker which reports could also have answered. A log of every timeout showed
machines so starved that they sent heartbeats for 6 s without finishing a reply, or took 9 s to redial, while the fleet's
median answer took 0.2 s. No test of one worker tells that from a mute cheat.

The others avoid the question. The timeout was short only for the sake of the tail, and the tail does not need a timeout:
a replay can settle the job while the dispute stays open. The price is that a mute cheat earns its suspicion 25 s later, and
[the replays were many](vanished-workers.md). A worker with a question open also reports at least once a second now. The drill itself was not changed, and the dispatcher's
own tests keep their 5 s by passing it in. Some degree of starvation beats any timeout; what it costs then is suspicion and a
replay, never blame.
