# A faulty trusted worker that has finished a run confirms its own result, while the late worker is online

Ids: b2-mends-2
State: [fixed later](b3-trusted-worker-confirms-itself.md)
Found by: an independent attempt to break the latest fixes, on c3b59405

## How it showed

A cheat's honest checker was cut off after it had signed a prefix. A faulty trusted worker finished that run, and erred as the cheat did. The true root came late, and the job was recalled.
The same trusted worker got the replay at once, and `wait` exited 0 with the wrong output. With a second trusted worker, the alarm comes.

## Cause

The leader waits for a late worker only if the job owes a root of that worker's. A finished run counts as its root, even once the finisher has been gainsaid.

## Fix

None yet.

## Test

A script on real processes, which was deleted with the fix.

## Cost

None.

## What else was tried or weighed

`awaitsLateWorker` was made to go by any gainsaid attempt, and not by `LateRootHeeded`. The script still failed, and that was undone. By reading, there is no debt to wait for.
The next thing to try is in the ledger: a run whose finisher is gainsaid should not pay its worker's debt (`pays`). That changes a rule that the searches guard, and was not built.
