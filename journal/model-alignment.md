# Ending a lottery in the built-in model's speed

At `c551e04` the calm night had ratios of 1.23 and 1.26, against a limit of 1.25. At `8c64e92` it had had 1.09 ([the runs](runs/first-full-nights.md#the-full-nights)). The cause was where the linker had put a loop.

**Wrong guess.** Neither the model nor the trace had changed, so we suspected the worker's new packs of traces. They were innocent.

**Measuring.** Two clusters on separate cores put the new commit 10% behind twice, and then 13% ahead. A VM's thread is fast or slow
by a third, depending on whether its sibling is busy, and a worker stays on its thread. What worked was to pin all contenders to the
*same* thread, so that they take turns every few milliseconds, and to do that on 24 threads at once.

A profile had the model's four loops in different proportions in the two builds. Go aligns functions to 32 bytes, and all four had moved
by half a cache line. The inner loop of `raiseLevel` was 65 bytes long, since the compiler loads a constant anew for each cell.

CPU time of the bare model, over that of its C reference. The range is over 24 threads: the low end is with a busy sibling, and the high end with
an idle one.

| the model | as the baseline and `8c64e92` were laid out | as `c551e04` was |
| --- | --- | --- |
| unchanged | 0.98 to 1.12 | 0.99 to 1.21 |
| **one constant in a register** (293c72e) | 0.92 to 1.09 | 0.96 to 1.09 |
| all three in registers | 0.87 to 0.98 | 0.89 to 0.99 |

(The first row's left cell is for a layout that differs from those commits' in one function, `Step`, which is worth about 1.5%.) So on a quiet host,
up to 1.21 of the night's 1.23 to 1.26 was the model and not its verification, and 7% of that came and went with unrelated commits.

| other ways | why not |
| --- | --- |
| the linker's `-funcalign=64` | it fixes the layout at a bad one (1.21), and a plain `go build` does not pass it |
| a profile-guided build, which aligns hot loops | not tried: every build, tests included, would compile all dependencies again |

**The choice.** The smallest change that ends the lottery. All three constants would give a better ratio, by making the model up to 13% faster than the
reference that it is divided by. That would flatter every figure and verify nothing faster, so it was not committed. Even the one constant makes the model
up to 5% faster than at the baseline. **That much of any ratio since is no gain of ours.**
