# One lab's hostile executable got honest owners suspended in every lab

Ids: break-steps-4
State: fixed
Found by: an independent tester of the step functions

## How it showed

A submitter with `--lab` ran 60 jobs of a whole executable that crashes or not, as a hidden `rdrand` says. There was no verdict. But honest owners were suspended for the whole cluster within seconds:
all four in the first run, and some again in each later one. Without the draw, nobody was.

## Cause

Such a program has no one right result. Two honest workers often agree by chance, and a later run differs. The accepted root then counted as wrong, and its owners as colluders.
A verdict needed a run in the checking translation, but a refutation did not.

## Fix

The first attempt confined the suspension to the submitter's lab. It was left out, because it let real colluders go on in other labs, and did not help in that one.

Now the referee takes the steps that refute an executable's root in the checking translation too: a witness's section, or a sampled stretch that differs. If that passes, those steps have one right
result, and all is as before. The whole run need not be checked, since the state before them is under the refuted root.

If the check stops, the job is **unsure**. Nobody is suspended for it, no wrong root is counted against an owner, and a refuted root earns no suspicion. An alarm names the instruction.

The root is still refuted, its holders' results are still recalled, and their owners are doubted like those who may have drifted. Two other rules were weighed, and not built:

- To end the job as failed would let one liar throw away any job of an ordinary program in which the check stops somewhere, such as at a `pushf`.
- To recall nothing would let colluders gamble for nothing in that step. Two of them can also make any job unsure, with a state that they have made up.

## Test

`TestARerunOfAnExecutableIsUnsureIfItMayHaveAnotherResult` in `internal/sandbox`, and the three tests of `unsure_test.go` in `internal/protocol/ledger`. All four failed without the referee's check; the first of the
ledger's with `name:"ada" suspended:true`. `TestAnAuditOfAnExecutableSuspendsBothOwners` still passes for real colluders. The tester's script (`check/bugs/break-steps-4.sh` at 00d50ebd) prints `ok`, with four alarms that name `rdrand`.

## Cost

The referee runs such a section once more, in translation. That was not timed. Colluders whose job is unsure are doubted, and not suspended. `Finding` has a new field, and `ledger.StateVersion` rose.
A hostile program can still have honest workers' results run again ([break-ledger2-1](break-ledger2-1-bad-program-recalls-the-past.md)).

## Attempt to break it

An independent tester, on 707707ae, ran the first script again, and nobody was suspended. Two real colluders were audited on three jobs each of Fortran, C++ with threads and exceptions, Perl, and Python with NumPy.
Both owners were suspended each time, and no alarm called a job unsure.

Two new hostile executables had honest workers convicted: [break-blame-1](break-blame-1-going-back-draws-again.md) and [break-blame-2](break-blame-2-draw-that-changes-no-fingerprint.md). The first also shows that
a checked section was not enough, since an honest trace could leap to another run. No suspension was seen to come of that.
