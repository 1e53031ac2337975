# A job that is cancelled before it starts ends when its turn comes

**The problem.** A lab could cancel only a whole batch. Jobs start in order, and the ledger relies on that: the jobs that have not started are one range, which is how a
batch of 400,000 is cancelled with one record and one line in the receipt log.

| way | |
| --- | --- |
| end the job at once | The range gets holes. Cancelling the batch, its receipt, the sample of first jobs and every count of open jobs would each need an exception. |
| **mark the job, and end it when it starts** | One flag and one more reason for a dead end. Its outcome is delayed, which the fourth promise allows. |

Only the second was built (17628fd). A job that has started ends at once, and its disputes go on, as when a batch is cancelled. One that has an outcome
is left alone, so this cannot take away a result or a recall. It is a call of its own, and not a field of `Cancel`: an older node drops
fields that it does not know, and would cancel the whole batch.

A new priority is a field of the command that pauses and resumes. Only the scheduler reads it. Draws keep their parties and deadlines, and a run that is owed
goes first before it would be late, whatever its priority. So neither a pause nor a low priority gives a liar a second draw.
