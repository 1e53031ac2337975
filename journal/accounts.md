# What an owner's work is worth

The only measure of an owner's work was a count of its jobs, whatever their size, and including those that had proved wrong. Accounts are summed from the jobs' records,
as [the report](report-and-accounts.md#counters-or-a-scan) is.

## The unit

| unit | why not |
| --- | --- |
| the time that a worker reports | It can report anything. |
| the time from grant to commitment | A worker earns more by sleeping. |
| the referee's time for a step | It differs between nodes and days, so the same job would earn different sums. |
| jobs, or steps | A step of a 4 by 4 ocean would earn what a step of a 1,024 by 1,024 one does. |
| **steps times the size of the state** | Chosen. The lab's job fixes both. |

An executable's declared state is only a digest, so its steps count for one each, whatever its input. That is a weakness when one executable runs on
grids of very different sizes.

## A result that proves wrong after it was paid

Leaving alarmed jobs out of the sum would change January's statement in February, after the money has gone. So we do as a bookkeeper does.
The entry stays, and a reversal is dated when the run was refuted. It is the refutation that counts, and not the alarm. A lie that
faded before the output gets no alarm but is reversed, and a job that inherits an alarm from its input is not.
