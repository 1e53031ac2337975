# A job runs as on a very fast machine

The clock is still as this says. But a job that has far exceeded a `timeout` now [fails by name](deadlines.md).

## The problem

An independent check ran `awk ... & sleep 0.5; kill $!`. At home the watchdog ended `awk`. In the jail `awk` finished first, and both runs exited 0.
The job's clock counts a nanosecond for 64 instructions, shares that among the threads, and ignores the first 2^32 ([why](clock.md)).

## The options

None was built: each follows from the clock's rule.

| option | what it does to `timeout 3600 ./model`, where the model needs 50 minutes at home |
| --- | --- |
| Run the clock at the trial's speed | The trial sees 30 s of the model. A later phase with twice the instructions a second ends the run early, on both workers, and without `set -e` half a result is accepted. |
| Fail a job whose timer would have run out at the trial's speed | The same estimate now refuses a good run, at its end. |
| **Keep the clock behind every real one** | It finishes. So does a model that needs two hours, which at home would be killed. |

Every outcome of the last is one that Linux gives on a fast enough machine, and two real machines disagree in the same way. So it is a limit in the threat model, and not a bug to fix.
Its cost is time: a loop that only a watchdog ends runs up to a hundred times longer.
