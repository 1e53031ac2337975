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

## Measured

These are single runs of `measure/dispute.py` on four cores that other work shared. Megabytes include the packets' headers.

| | links of the honest side and the cheat, Mbit/s | from the roots to the verdict | the honest side sent | the cheat sent |
| --- | --- | --- | --- | --- |
| a lie in step 3, 128 MiB, three nodes | 100 and 50 | 33 s | 103 MB | 51 MB |
| a lie in step 3, 4 GiB | 1,000 and 20 | **708 s** | 2,980 MB | 82 MB |
| a flip in step 6, 1 GiB, which ended in a [retake](retake.md) | 1,000 and 20 | about 1 s | under 1 MB | under 1 MB |

**The target of 600 s at 4 GiB was missed, and the landed code has not been timed at that size.** The 708 s were 480 until both had signed, 32 for the parts, and 196 for the hearing.
That build took the disputed step once more on each worker than today's does, and had the false stall below. Its lie also came so early that the pack had only about 2.9 GB.
One later run was starved of processor time. Another never began, since the script's workers take their default limit on disk, and the machine had too little free.

The flip's time says little. We expected ten seconds or more, and did not find out why it was so short. Probably the first steps of that build were very short.

The rules for waiting were tried only on a made-up clock. There a worker that is online and does not answer a question for marks is silent after the plain 30 s, whatever its job's size. It had 13 minutes more at 4 GiB.

**The hard nights gain nothing that the simulator can show.** These are means, with errors of about 0.01.

| | seeds | before | after |
| --- | --- | --- | --- |
| `thin_uplinks`, with its states in one part | 200 | 1.561 | 1.567 |
| the same, in three parts | 200 | | 1.556 |
| the same, in seven, as now | 200 | | 1.551 |
| `late_turn`, with the coarser parts | 100 | 1.505 | 1.514 |
| `few_runs`, likewise | 100 | 1.769 | 1.768 |
| `large_night`, on an earlier base | 200 | 1.55 | 1.59, and 1.45 with [the bypass](leaving-a-dispute.md) |

We had expected a gain on `thin_uplinks`. But retakes had just removed its flips' uploads, and the old rule already served a pair with one quick link. In the three seeds that we read, most of the last jobs had no dispute.
The simulator sends a worker's uploads one after another, so it has a part wait behind an output. Real ones share the link.

## What stands in the way

Moving the state is now a twentieth of the time. The rest is computing. A worker took its whole stretch of eight steps again before it signed, and then the step once more. It now [stops at the step](where-a-large-dispute-goes.md).
The referee takes a wrong step twice, one after the other, and the second time in the checking translation. To take those two side by side would save a step.

A liar that answers for its marks and then keeps silent about the step still gets the time to rebuild a state. A trusted run from step 0 is no source of parts, even where that would be quicker than both links.

## What is worse

- The nodes hold the parts and the joined blob, which is two states, until the parts are swept. The old rule also kept a state only if hints had room, and parts are kept regardless.
- A step function's answer with a large state is not checked until that state is there, since evidence of a bad proof must have it. A liar that names a false state now evades, and is refuted by a witness. It could get that by silence before.
- If the honest side's pack is under 32 KiB and the liar names a blob, the liar evades in the same way.

## An independent attempt to break it

The exhaustive search has a scope with parts, late and silent sides and false lists: 271,000 positions before the mends below, and no broken promise. A reviewer who wrote none of it ran every fuzzer of the ledger with parts, on 3,900 seeds, and found no fault that way.

| find | mend |
| --- | --- |
| By reading: a liar's damaged pack could make both examinations fail, and the honest side was then taken for silent too. | A failure on the supplier's own answer removes only the supplier. |
| By reading: the two evasions above. | None. Both are safe. |
| Ours, from a row of the promises: if all nodes lost a part, the honest side timed out. | Lost parts are asked for again. |
| Ours, from a test of the commands: the evidence against an absent liar got the witness's answer, and did not verify. | Only the answer that was judged is put back. |
| Ours, from the first run at true size: the leader took a hearing for stalled, since a worker reports only every few seconds. The job got a needless run, and the referee worked twice. | It notes that a node has the answer. |
