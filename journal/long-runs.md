# Long runs and large states

## The problem

Everything had been built and timed on runs of a quarter of a second, where a lost run costs nothing and a wrong guess is
corrected at once. A real run takes 18 minutes or days. Three things then matter that did not: a restart must not cost the
run, a machine must not be given more than it can hold, and the leader must not act on a guess.

All figures are from a busy 32-core machine, with a load between 50 and 200.

## Resuming (3bf1ece)

The prover already carries on from any tape, and trusts nothing on it. What was missing was to find the tape again. A
finished trace has its label after the tape, and an unfinished one has no "after".

| option | |
| --- | --- |
| The label at the head of every tape. | Every short run would write its task first, and every reused file would look unfinished after a crash. Set aside by argument. |
| A separate checkpoint file, replaced by rename. | Each state is written twice, and the marks before it still need syncing. Set aside by argument. |
| **A small bookmark beside the tape, written once a run is 10 s old.** | A short run pays for one look at the clock every few milliseconds. |

The bookmark says whose tape it is and how far the run had got, but on purpose not how much of it is good. So nothing has to be ordered against it but
the first sync, and no state of the disk can be wrong in a way that matters. The tests cut, tear and swap tapes, and the
simulator's honest workers resume from damaged ones. The syncs themselves are untested: that takes a real power cut.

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

## Limits

A largest state (`--max-state`) said nothing of 32 slots with one each, or of traces that wait for a partner. It became
`--memory` and `--disk`, and sums that follow from the job, so that the leader needs no report of what is free and cannot
act on a stale one.

The first sums charged each running job 4 states (3bf1ece). That was wrong both ways: 8 slots were charged 32 states where
they use 11, and a machine that had gone on to small jobs had nothing set aside to answer about a large one. Now a run is
charged one state, and the worker three of the largest that it holds.

The trap is that a trace stays until its job closes. Three machines whose disks are full of first attempts wait for each
other for ever, and without its guard the test of this does. Reserving one trace's room for second attempts cures it. A
fleet in which every disk is full of jobs that all need a third run could still be stuck; we have not seen one.

## Memory

With states of 256 MiB, a slot is allowed 1,174 MB. The first measurement was 829 MB, and we nearly stopped there. But one
delivery in 16 opens two states, which three jobs seldom draw. With every delivery made to, and
twice the jobs:

| | a worker and its children | a coordinator |
| --- | --- | --- |
| as it was | 1,358 MB | 1,645 MB |
| **the child frees each state once the parent has it** | 1,100 MB | 1,642 MB |

That is four states, with no slack but the 100 MB. Going lower means writing opened states to disk, and a second kind of
answer all the way from the prover to the upload, so it was not built.
