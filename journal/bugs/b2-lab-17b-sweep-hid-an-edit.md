# A sweep's output hid the lab's edit of its namelist

Ids: b2-lab-17b
State: fixed, but for [a limit](../wrong-results.md)
Found by: the work on b2-lab-17

## How it showed

The script ran `sed -i` on the namelist. The lab changed its own, and added the program again. `sweep --after` ran with last night's, and exited 0.

## Cause

An output is laid over the program's files. Only `exec` looked for edits.

## Fix

`sweep` compares tonight's program with last night's. It refuses a file of the folder whose contents have changed, if the first member's output has that name, and no `--file` overrules it.

Since then `submit` makes the same comparison, and tells every job the result. So a later member fails by name, and a sweep that was written ahead is covered. See [edits between nights](../edits-between-nights.md).

Open: a file that only tonight's program has, or that was staged again with the same contents. The first cannot be told from a sample restart for the trial, which chains that are right have.

## Test

`TestASweepDoesNotHideAnEditBehindLastNightsFile`, in `cmd/twinstep`, grew from a test that was expected to fail. `TestASweepHidesNoEditOfAFileThatOnlyALaterMemberHasWritten` and `TestASweepThatWasWrittenAheadHidesNoEdit`, in `cmd/twinstep`, failed on 810e1c4c. `TestKnownBugASweepKeepsAMembersFileOverOneThatTheLabHasAdded` shows what is left.

## Cost

If the program has changed, `sweep` fetches both versions. A lab that copies a new restart into its folder only for the trial is refused, and must give that to `program add` with `--file`.

## What else was tried or weighed

These were weighed on paper. To look into every output takes several requests for each job, on each night with new forcing. The jail could fail a job whose inherited file is older than the program's, but a fresh checkout would then stop a chain that is right.

## Attempt to break it

An independent tester: Chains with rewritten files of 2 bytes to 10 MB were not refused after the upgrade, a touch or new forcing, nor was Python with a stale cache. A log that the model only appends to is refused once the lab has run it by hand, where 88c8937c was right (b2-anew-4).
