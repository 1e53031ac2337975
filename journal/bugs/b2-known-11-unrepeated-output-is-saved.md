# An output from before an upgrade was saved, though its replay had given another

Ids: b2-known-11
State: the saving is fixed, and so is the alarm where no jail has a say; the other alarms and the verdict are open
Found by: an independent reading of the known bugs, on 88c8937c

## How it showed

Colluders had a wrong result accepted before an upgrade. A trusted replay afterwards gave another output. `results --out` still saved the first among the good ones, and exited 3.

## Cause

The difference may be the new jail's doing, so the result is only blocked. Clients could not tell that from a recall that has yet to be run.

## Fix

The job's record and its listing now say that a replay has differed. Downloads of a batch leave that output out. A copy that the lab has stays, and `job --out` still saves it, since it may be right.
The first form of this fix caused b2-downloads-5 and b2-downloads-9.

A step function with no native build and no files has one right output under all rules. If its replay differs, it is replayed again, and two that agree raise the alarm, which reaches all that was built on it.
One would not do, since it may have flipped a bit and no referee can check it. After three that all differ, the job is blocked.

**What is left.** Other jobs get no alarm, nor do runs in legs whose earlier states differ, since only the earlier release could show which output is right. Outputs that were built on it are saved as blocked. A replay that differed under an earlier release counts only after a new audit.
An upgrade still ends open disputes with no verdict. To refuse the conversion meanwhile was not built: a backup with an open dispute would then not open in a later release.

## Test

`TestAnOutputWhoseReplayHasDifferedIsNotSaved` in `client` fails if `usable.Of` ignores the new field. `TestAnOlderJobThatGivesAnotherOutputIsBlockedAndBlamesNobody` checks that the ledger sets and clears it. It was not tried on real processes.
`TestAWrongResultThatNoUpgradeCanExplainGetsAnAlarmFromTwoReplays` in `internal/protocol/ledger` has the alarm. `TestWhatEachReleaseStoredOpensWhole` has it on real processes, with what each release stored.

## Cost

A right output that a new jail computes differently must be fetched by itself, or run again. An alarm takes a second replay.

## Attempt to break it

An independent tester: Had colluders' results accepted by 88c8937c, upgraded, and audited one; results --out called it withheld, kept the lab's copy and exited 3. Python leaves it out in silence (b2-downloads-5), and exec moves the copy aside (b2-downloads-9).
Wrong dropped runs from 88c8937c were blocked after their replay, with their descendants, and `workers vouch` did not free them. The withholding of the download itself was not tried.

## The kit's rule

The rule of B16 took a withheld output for a lost one, and broke in the scenarios `upgrade_*`. It now lets a download lack an output only if that is recalled, and differs from the native run.
