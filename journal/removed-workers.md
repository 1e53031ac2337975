# Workers that come and go

## The problem

An operator's trial found that machines which were long gone still counted against `owner limit`, and that two workers with one name
evicted each other for ever. With 3,000 rented machines a night, both would happen on the first or second night.

## Removal keeps the record

Deleting a worker's record would free the most. But verdicts, results and recalls name workers by id, and a convicted machine could
then clear its name by staying away. So removal is one flag. It frees the place under the owner's limit and hides the worker from
lists, and nothing else changes.

Because removal loses nothing, expiry can be quick, at one hour. A laptop that was shut overnight returns by its certificate, even
if its join token has expired since. A convicted or quarantined worker never expires, or an owner with a limit of one could fill that
place with a new name an hour later.

**The price** is that every name stays in each node's memory. A fleet that takes new names every night adds a million records a year,
at 630 bytes each in the ledger (measured over 40,000).
The Slurm script therefore names workers after their nodes, which also keeps a bad machine's conviction from one night to the next.
Moving removed records out of memory is the next step if that is not enough.

## Two workers with one name

The newcomer must win, because it may be the same machine after its disk was lost. The loser used to enrol again, and so win in its
turn. Refusing the newcomer while the other is online would make a machine that lost power wait until the cluster noticed.

So the loser stops, but only when its node sees the key change while its stream is open. That proves that another process has just
enrolled. A key that is merely unknown at connection still leads to enrolling again, as it must after a restore from a backup.

## When a worker is idle

A worker that has nothing to run, but keeps the trace of an open job, is not idle. If it left, nobody could answer for that trace, and
the job might have to run again, which costs more than the wait. The cost is that an allocation with no second owner to pair with stays
until its time limit.

## Polite by default

A worker now runs at nice 10, within half of the memory and of the free disk. We feared for the calm night, so we timed a small one (320 jobs
on four cores of a busy machine) alternately with and without those defaults. The ratios were 1.04, 1.43, 1.04 and 1.02 with them, and 1.05,
1.01, 1.03 and 1.03 without. We did not find the cause of the 1.43, and other work shared those cores.

That says little about the priority itself. The machine's kernel groups processes by session, and a nice value counts only within a group.
The same holds on a volunteer's machine, if the worker is started in a terminal of its own.

A limit on disk used to turn off the reuse of trace files. The default limit leaves plenty of room, so it does not.
