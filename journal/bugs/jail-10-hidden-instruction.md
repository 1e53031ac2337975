# A submitter could get any honest worker convicted

Ids: jail-10
State: fixed
Found by: the review of 7d183a9, of the jail

## How it showed

A program hid an `rdrand` inside another instruction, kept the number in the translator's memory, and printed it 7 s later. Both
workers were convicted.

## Cause

Pinning finds only the instructions of a linear sweep, and the program could use memory outside its state. The referee's two runs of
the step agreed with each other.

## Fix

The referee's second run of a step that looks wrong is a checking translation (`image/checking.go`), in `verify` too. It stops at each
instruction that is really reached and that pinning should have replaced, at `pushf` and segment registers, at a test of a flag that is
undefined just then, and at any use of the translator's usual memory. If it stops, or gives another state, nobody is blamed, and the
worker earns no suspicion. The program can no longer write to the translator's code, so one step cannot spoil a later one.

**Native step functions** were left open at first. Their memory outside the state lasts from step to step, and they compute their own fingerprints.
So a hostile one can spoil a step that is clean in itself, and no check of that step can see it. Resetting all other memory before each step
would, but steps can take microseconds. To repeat the worker's run was not enough either, since the process could see when a batch of steps was cut
short, which depended on real time.

So such a verdict was confined to the submitter's lab. That was no fix, and it brought [break-labs-1](break-labs-1-new-name-in-one-lab.md) and
[break-labs-2](break-labs-2-exposed-colluders-go-on.md).

**The second fix** asks what a verdict can rest on. The referee never has the worker's history, so only the worker can tell its own fault from the
program's. It now signs an answer that convicts it only when it has proved its machine faulty: a computation that can have only one outcome has had two.

- Real time no longer reaches the process. The sizes of its batches follow from the job, and none is cut short. The supervisor only reads how far it has come.
  A new process drops the same unused registers as one that is reset.
- The worker repeats its run with the same batches, from where it began or last resumed (`trace.Repeat`). If the disputed stretch comes out as it
  committed to it, it gives no answer. This compares marks too, and not only states, and it also holds for a module.
- If it comes out otherwise, the worker runs it a third time in the checking translation, up to the end of that batch. Unless that finds nothing, and agrees
  with the second run, it gives no answer. Both are needed, since a program can touch the translator's memory, where it would usually crash.
- It does all this also if it could not judge its own step, as when that ran out of time.
- The referee's second run of the step is a checking translation now, as for an executable. That covers a step which is itself random.

A cheat gains nothing, since it could always refuse to answer. A conviction counts in every lab again, the node's own pool's too.

The argument had one gap, found by reading. The note that a run has resumed was not synced. A crash that lost it, but kept a later checkpoint, would
have had the run repeated with another history. A resumed run now syncs the note, and the cut that goes with it, before it appends anything.

The check now follows the x87's condition codes too ([known-35](known-7-other-numbers-than-at-home.md)).

## Test

`TestAnInstructionThatASubmitterHasHiddenConvictsNobody`. Without the check: `an honest worker is convicted at step 22`. Also
`TestACheckedStepStopsAtAllThatMayDifferBetweenMachines` and `TestAProgramCannotChangeItsTranslation`. `TestCorpus` now takes every
step of its 36 programs in the checking translation too, and requires the same states. `TestRealPrograms` still names a lie and a flip
in each. The reproduction prints `nobody was blamed`.

`TestAHostileStepFunctionGetsNoHonestWorkerConvicted` has five programs. They draw a number at the start, or in the step; forge an earlier fingerprint,
always or by a draw at the batch's end; or forge it and then touch the translator's memory. Without the second fix, each gave `the worker is convicted`.
`TestRealTimeDoesNotShowInASlowProgramsBatches` failed with `the sizes that it saw add up to 92292`. `TestAConvictionReachesEveryLab` is for the ledger.

`TestAResumedRunsCutAndNoteAreOnTheDiskBeforeItGoesOn` failed with `the disk has "checkpoint, and an old tail"`. It loses the file's buffer, as a crash would. No power was cut.

## Cost

The last round of a dispute on an executable is slower, for the referee and for the accused. A liar is not convicted for a step in
which the program does one of these things.

On a native step function, the accused's last answer takes up to about 3.5 times its run, where it took 1 or 2, and its deadline allows for 4. On a very busy
machine, the checked run of the ocean took 1.9 times the plain one, and that of a step of 50 ns 2.5 times. A worker that declines to answer earns the suspicion of one timeout.
A liar is not named if the program has done one of those things anywhere before the step.

A run has about 16 batches or more, and a restart can lose one more sixteenth of it. The machine was too busy to measure what that costs. `ledger.StateVersion` rose. Each resumption costs one more sync.

## Attempt to break it

An independent tester, on 9232a38, reran the reproduction, which passes, and read the checking translation. A real flip in two long
programs with threads was still named at its step. With a native step function, 150 jobs of one lab had all four honest workers and the
node's own pool barred, and another lab's batch never started. The limit to one lab was built after that.

Another independent tester, on 4a34a63, reran that case, which passes, and set real cheats against the limit. That found
[break-labs-1](break-labs-1-new-name-in-one-lab.md) and [break-labs-2](break-labs-2-exposed-colluders-go-on.md). No wrong result was accepted with an honest worker in its pair.
Two more gaps were only read. Another lab's `report` does not name such a worker as convicted, so results that are too old to be recalled
can get `yes`. And `twinstep owner` does not show a suspension in one lab.

An independent tester, on 010b547, read the ledger's half of the second fix, and ran two hostile step functions on real processes. Nobody was convicted, but see [break-ledger2-1](break-ledger2-1-bad-program-recalls-the-past.md).

The worker's half: another tester, on e68189ea, reran the reproduction, which passes, and wrote hostile step functions for four honest workers. Two had them convicted
within seconds: [break-jail2-1](break-jail2-1-error-function.md) and [break-jail2-3](break-jail2-3-store-overwrites-itself.md). With those fixed, both programs still leave all four
`limited` for their timeouts. A lie and a flip were named at their steps in Fortran, and in C++ with exceptions and `powl`. A `cancel` ended a long batch of slow steps. No hostile whole executable was run.

The sync of the note: an independent tester only read it, on 52313435, and found nothing. The reproduction still passes. No worker was crashed.
