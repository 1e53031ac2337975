# A queue that is measured in time

A slot must have its next run before the present one ends, or it waits for the network.

A fixed depth is wrong at both ends: one queued run of 0.25 s does not cover an election, and one of 18 minutes sits
behind a slow machine. So the queue is measured in time, 2 s for each slot, from each machine's own measured pace.

A small batch must not wait behind that queue. Its attempts are marked urgent, and go to the front. A batch counts as small
until it has started a job for each slot of the fleet, which needs no state that a new leader would lack.

That left no slack: a machine with a full queue got its first urgent attempt only after a run had ended, and by then it had begun
another of the night's. Now a small batch gets two places at the front of every queue at once (61db4a0). More would bind its last
attempts before anyone knows which machines will be free. With 32 workers that sleep through runs of about 0.42 s, on a busy machine,
50 jobs behind 40,000 took 1.9 to 2.7 s before (median 2.33) and 1.8 to 2.2 s after (median 2.07), five batches each.
