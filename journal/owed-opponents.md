# A job owes a liar an opponent, however it has ended

## The problem

[Naming a silent liar](silent-liars.md) takes a trusted replay. We got that by auditing the job, so it had every limit of an audit: only an accepted job had one, an alarm ruled it out,
and `cancel` ended it. It was also given up for good after 20 s with no trusted worker. An independent test showed two of those on the real program.
We then crossed four endings of a job with three states of the trusted worker. The liar got no verdict in 11 of the 12.

## The options

| option | |
| --- | --- |
| Let any job be audited. | Not built. A recall needs an accepted root. By reading, that of a job with its own alarm would doubt it, condemn it and begin again. |
| Never use an audit. | Not built. It would be the simplest. But a replay can differ from an accepted result, and only a recall deals with that. |
| Keep the job open until a trusted worker comes. | Not built. Any liar could hold up a batch, and the workers' traces, for ever. |
| **One rule says whether a replay is owed. It is an audit only if there is a result that it could refute.** | Chosen. It is `owedOpponent` in `ledger/opponent.go`. |

A search that finds no trusted worker is put off. The job closes, keeps its claims, and is listed. The leader opens it again when a trusted worker could run it and no other replay waits.
What a verdict takes has not changed.

## Costs, and what is left

A cancelled or both-wrong job with a silent liar costs one trusted replay. If the job never ends by itself, that runs to its bound.
A verdict can come long after `wait` has exited, when a trusted worker returns. The batch shows as being checked again meanwhile.

A job gets at most four trusted roots and four waits, so that a hostile program cannot make trusted work without end. A step function's liar that answers gets one replay, as before, and its trace goes when the search is put off.
A job that can no longer be run gets none: its inputs are dropped, it is from before an upgrade, or it is a leg with an alarm whose start is freed.
