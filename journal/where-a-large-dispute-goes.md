# A worker stops at the disputed step

## The problem

A lie at 4 GiB, with the liar on 20 Mbit/s and its opponent on 1 Gbit/s, [took 708 s](one-state.md#measured) from the roots to the verdict. The target is 600.
On separate machines [a lie and a flip had no verdict](runs/the-large-night-at-true-sizes.md#disputes) after eight minutes.

**The roofline** for a lie in step *s*, with no checkpoint before it, is *s* - 1 steps to rebuild the state, that state over both links, and one step of the referee.
With steps of 24 s, that is about 100 s for step 3, and 180 s for step 6. A lie that comes over nine minutes after the last checkpoint cannot meet the target, and at this size [checkpoints are 45 minutes apart](large-states.md#checkpoints).

## Where the time went

This is one run of `measure/dispute.py --nodes 3 --step 3` on a0b6ae58, with its files in memory. Its four cores also ran tests, and the host stole about a third of them, so a process got about half a core. **Only the processor times mean much.**

| stage | on the clock | processor time of the slower side | roofline |
| --- | --- | --- | --- |
| A worker takes its whole first stretch again, which has seven steps. | 400 s | 169 s | 48 s, for two steps |
| It takes the step once more from the saved state, and packs the chunks. | 135 s | 25 s, and about 55 to save and pack | |
| The two send 3.1 GB between them. | 119 s | | 24 s |
| The node joins the parts, and takes the step for both answers at once. | 120 s | 26 s, and 30 to load the state | 25 s |
| It takes the liar's step again, in the checking translation. | 100 s | 36 s, and 27 to load the state | |
| It stores the evidence on the other nodes, we suppose. | 70 s | | |
| in all | **948 s** | about 370 s | about 100 s |

One node heard it. The worst stage is the first, and over half of that is steps *after* the disputed one.

## The options

| option | |
| --- | --- |
| **The worker stops at the disputed step.** | Built, for executables. It spares four of seven steps above, and half a stretch on average. |
| It takes the disputed step only once, on the restored instance. | Not built. It would spare one step, but a bit that flips while it hashes would then convict a true run. |
| The referee takes the step once for both answers, and checks it at the same time. | Not built. It needs two states' memory, and one examination of two answers. A node of 32 GiB takes those three steps in turn. |
| The state moves while the workers still check it. | Not built. It would undo [signing first](one-state.md). |

The rest of the stretch had shown that the state belongs to the trace. But an answer about a step is judged by that step alone, and the worker already takes it as the referee will. If the step may have two results, the referee's checking translation blames nobody.

Two waits of the night on separate machines were bugs: [a retake stood in line behind a hearing](bugs/b5-dispute-1-a-retake-waited-behind-a-hearing.md), and [a second node heard the same state](bugs/b5-dispute-2-two-nodes-heard-one-state.md).

## An independent attempt to break it

**It broke the first form, at state 0.** No second instance makes that state again, so the end of the stretch was its only guard. A bit that flipped during the answer, where no mark showed it, convicted a true run.
The worker now finishes the first stretch in that case, and `TestABitThatFlipsDuringAnAnswerDoesNotConvictATrueRun` is that attack. It held for ten other steps, and for all after the mend.

## What it gave

**The target is not shown.** The run after the change, with the lie in step 6, had a fifth of a core for each worker, and we had to stop it before they had signed.
Both had stopped at step 6, after 146 s of processor time. By the table, whole cores would give about 320 s for step 3, and 400 s for step 6. Those two are worked out, and not measured.

## What stands in the way

Each copy of the state costs about 25 s here, of which much is page faults, and a dispute makes five of them in turn. Beyond that is the way back to the last checkpoint.
