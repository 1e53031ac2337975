# What goes in the log, and who decides

## The problem

Thousands of disputes must survive a crash at any line, with no verdict repeated and no stale attempt accepted. The rules
also have to hold for three or more parties, which is where natural implementations go wrong.

These options were weighed by argument, before any code. None of the losers was built.

## Decisions in the log, or facts?

| option | for | against |
| --- | --- | --- |
| The leader decides ("accept job 7") and the log records it | `Apply` is trivial. | Each decision rests on a view that may be stale by the time it is logged, so each needs its own fence. |
| **The log records facts ("attempt 12 committed this root") and `Apply` decides** | One fence for each kind of fact. A verdict and its effects are one entry by construction. | The rules run on every node, so they must be cheap and deterministic. |

We took facts. Signatures, proofs and referee steps are not cheap, so the node that receives an answer turns it into a
small *finding*, and only the comparison of two findings runs in `Apply`. That spreads the heavy work over all nodes.

## A state machine for each job, or rules over its attempts?

A stored state (running, disputing, replaying) multiplies with each party: a dispute is open while a third run commits
while a fourth times out. Instead `settle` looks at the attempts and takes any step they allow. "Refuted by a replay" is
not even stored, so if a replay is itself ruled wrong, the honest root stands again with no code to undo anything.

## Small outputs: in the log, or beside it?

Beside it, each 3 KB output needs its own fsync on two nodes and its own repair after a lost disk. In the log it shares
an fsync with everything else and inherits the vote gate. A night adds 124 MB to the log. The line is at 32 KiB.

## A convicted machine's earlier commitments

Promise 2 would let them count, since the partner may be honest. We stop counting them in favour of a root, and keep them
as obstacles to other roots. It costs a few runs for each conviction.

## Cancelling a batch

Writing 400,000 results in one entry would stall every node for seconds. Jobs start in order, so the batch records how
many had started, and the result of the rest is derived when it is read.
