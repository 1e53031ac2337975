# A rehearsal of long runs

This tested [resuming](../long-runs.md), with the first scheduler. Its backups and its waits have since been replaced by [one deadline](../deadlines.md).
The figures are from a busy 32-core machine, with a load between 50 and 200.

## What the rehearsal showed

`twinstep drill rehearsal` (dc19bb6) has each worker say which runs it began and how many steps it computed, and holds that
against the ledger. A run counts as thrown away if it began and is not one of the two that its job was accepted on. We had
expected the restarts and the outage to be what failed. No run was lost to either. What failed, three times, was the
tail's backups.

| | workers, runs | began | thrown away | resumed | coordinators' cores |
| --- | --- | --- | --- | --- | --- |
| as first written (dc19bb6) | 300, 1 min | 601 | 1 | 30 of 30 | 0.27 |
| with a pace for each batch (4f563aa) | 300, 1 min | 600 | 0 | 30 of 30 | 0.27 |
| the same | 3,000, 5 min | 6,002 | 2 | 300 of 300 | 0.67 |
| watching a run before racing it | 3,000, 5 min | 6,001 | 1 | 300 of 300 | 0.52 |
| **and an honest time for a resumed run (b8ae899)** | 3,000, 5 min | 6,000 | 0 | 300 of 300 | 0.68 |

One run each, on those commits as they were before being rebased on other changes. One more run of the last row ended
within two minutes, before any fault, because something outside the drill killed a host of workers. We did not find out what.

**A guess of 2 s made every long run a straggler.** With nothing timed, the leader takes a job to need 2 s, so that an idle
machine looked 30 times faster than a healthy one. The same happens when the fleet was timed on cheap inputs of the same
program. A rival is now taken to be no faster than the batch's own finished runs or, before there are any, its fastest one
under way. The fastest, because a liar can then only make backups likelier, and never hold them off.

**That passed the small rehearsal and failed the full one.** In the case that the drill printed, the backup was granted
0.7 s into a run of 7 minutes. Our reading: after one step, a report that is a step late makes a run look twice as slow as
its neighbour. A test with a slow start reproduced it. A run is now watched for a 16th of its time before it can be raced,
which for the night is 16 ms.

**A resumed run looked slow.** The next backup was granted in the second that its rival's worker came back. A run that
resumes reports each old checkpoint as it checks it, and it claimed all of its earlier minutes for the first of them. The
bookmark now has the step beside the time, and the time is reported in proportion. The 16th is also counted only while the
present leader has been watching.

**A new leader took running attempts for queued ones**, and would move them to idle machines, until their worker had found
it. This was found by reading, and then by a test. The rehearsal cannot show it, because it has few idle machines then.

**Half of the leader's time went on sweeping** 3,000 machines every 60 ms for runs of minutes (45% of its profile, at 0.46
cores). It now sweeps once a second at most when the shortest run under way is over 4 minutes, and in proportion below that.
The table cannot show the gain: its last column moves as much with the load on the machine.

What is left: before anything is timed, each machine is given a second job to queue. On a batch of only two runs a machine
that settles the whole schedule in the first second, and the largest owner's last jobs found their partners a run late.

## Timeouts for what is not a step

A download was allowed a second for each 256 KiB, and an admission test nothing at all. Any rate is wrong for some link, and
a worker that can invent steps gains nothing by inventing a download. So it now just says that it is preparing, and its
waiting attempts' clocks stop, for 12 hours at most.

Two more were found by reading. An answer may replay a stretch of 65 states and hash each, which in a run of 100 steps is
longer than the half of a run that it was allowed. And a worker holds one large answer at a time, so its second would time
out while the referee was busy with its first.
