# A machine that flipped a bit was never named if it was away for 45 s

Ids: promises-6, known-27

State: promises-6 is fixed for a machine that returns; known-27 is open

Found by: the review of 7d183a9, the promises and the known limits

## How it showed

The machine committed a wrong root, was switched off, and came back with its disk. Its dispute had been abandoned, so there was no verdict.

## Cause

A question that went unanswered for 30 s was closed for good, and the trace was freed with the job.

## Fix

If a side of a dispute is offline, its root is first judged in its absence. If that refutes it, the job goes on, but the dispute stays open for 15 minutes. A machine that returns in that time gets its verdict, with the step.

**Still open (known-27):** a cheat that never answers, or a machine that stays away for longer. The step cannot be known without its answer. For a step function, the refuted section cannot be told from a drift, so it is no ground for blame. For an executable it would be, but that needs a new kind of evidence, which was not made.

### Why a silent liar cannot be named at its step

All that the cluster has from it is a root and an outline, which has one hash for each section. A wrong hash says that some state of the section is wrong, and hides which. A liar can also make that hash up, and then no such step exists.
So nothing that the referee re-runs can find the step. A commitment would have to carry a hash of every state. For a night of 40,000 jobs of 200,000 steps that is 256 GB, where [outlines](../absence.md) take 77 MB.
Four-byte fingerprints would not do, since a cheat can send the true ones with a false state.

A verdict without a step is another matter.

- For a step function it would be unsound. An honest machine that drifted and was switched off leaves the same wrong hash.
- For an executable it would be sound, with the signed commitment, its outline and the witness's state as the evidence. It was not built. It needs a new kind of verdict and a new format of evidence, and would still name no step.
  Such a worker's results are already recalled as a convict's are.

## Test

`TestAMachineThatFlippedABitIsNamedWhenItComesBack` in `internal/protocol/schedule` fails without the fix. `TestKnownBugASilentLiarIsNeverNamed` shows the rest.

## Cost

The other side keeps its trace for up to 15 minutes more, and `drop` refuses for as long.

## Attempt to break it

An independent tester, on 7214b2c, reran the reproduction, which passes, and read the change. No new case was tried. That a silent liar's step cannot be known is sound.

Another read the argument on 18ce5f0. **It holds for the step of a cheat that never answers**, with commitments as they are. A hash of every state would name it, so that part is an argument from cost, and its sum is right. Two fixes are left to try:

- The verdict without a step, for an executable. The argument itself calls it sound.
- The argument does not cover a machine that returns with its trace after 15 minutes. It could be told to keep a refuted trace, and be questioned against a trusted replay whenever it is back.

Neither bears on any output. In four of seven runs of `steering`, six roots in all were refuted with no verdict. In each of the four that were read, the liar's disk had been wiped or rolled back before it had answered.

An independent tester, on 707707ae, read it again. **It holds for a cheat that never answers**: an outline hides the step, and the cheat can make its hashes up.
It still does not cover an honest machine that returns after 15 minutes, for which a fix is possible and was not tried. No output depends on that.
