# Both sides sign first, and then send one state between them

## The problem

An answer about a step came with its state. [The slower side stopped once the quicker had finished](quicker-link.md#disputes), but on equal links both sent all of it: 30 minutes each, for 4 GiB at 20 Mbit/s.
A side that had sent its state in vain sent another as a witness, if its opponent then fell silent. And an answer counted only once its upload had ended, so a liar could leave with nothing signed.

The roofline is one state, over the two links added up.

## Options

| | |
| --- | --- |
| Keep the first answer's blobs (e5f30c8f) | Replaced. It saves nothing on equal links. |
| Sign first. The leader asks the quicker link, and the other once that falls behind. | Not built. A link is timed only by using it, and an upload to a bucket only when it ends. So two thin links would both be asked, and two states would move. |
| Sign first. The referee asks for chunks as it touches them. | Not built. 4 GiB are 65,536 round trips, and a node that restarts loses them all. |
| **Sign first. Both sides send parts, from opposite ends.** | Chosen. No speed is estimated, and the links add up. |

The signed answer is as it was, so evidence is too. It still names its pack, and also lists the digests of that pack's byte ranges. Each part is an ordinary question, and is durable before it is logged.
So the two sides may attend different nodes, and a restart of anything costs at most a part, or the time to rebuild the state.

A blob of *n* times 64 KiB has √*n* parts, and at most 64. Each costs a trip through the log, and the last may be sent twice. That is a 64th of 4 GiB at most, and a seventh of 3 MB.
We began with √*n* parts for *n* MiB, which left 3 MB whole, and so sent it twice.

Once a side's list is whole, that side gets an empty question, and its node joins the parts and judges both answers. We first meant to judge on the arrival of the last part. But two last parts can arrive at two nodes at once,
and then neither knows that it is the last. To put the empty question to both sides would double the referee's work. So the other gets it only if the first takes over two seconds, or its hearing takes the time of 16 steps.

## What is worse

- The nodes hold the parts and the joined blob, which is two states, until the parts are swept. The old rule also kept a state only if hints had room, and parts are kept regardless.
- A step function's answer with a large state is not checked until that state is there, since evidence of a bad proof must have it. A liar that names a false state now evades, and is refuted by a witness. It could get that by silence before.
- If the honest side's pack is under 32 KiB and the liar names a blob, the liar evades in the same way.

## An independent attempt to break it

The exhaustive search has a scope with parts, late and silent sides and false lists: 271,000 positions, and no broken promise. A reviewer who wrote none of it ran every fuzzer of the ledger with parts, on 3,900 seeds, and found no fault that way.

| find | mend |
| --- | --- |
| By reading: a liar's damaged pack could make both examinations fail, and the honest side was then taken for silent too. | A failure on the supplier's own answer removes only the supplier. |
| By reading: the two evasions above. | None. Both are safe. |
| Ours, from a row of the promises: if all nodes lost a part, the honest side timed out. | Lost parts are asked for again. |
| Ours, from the first run at true size: the leader took a hearing for stalled, since a worker reports only every few seconds. The job got a needless run, and the referee worked twice. | It notes that a node has the answer. |
