# A late true root was answered by the trusted worker that it contradicted

Ids: b2-astray-4
State: fixed while the late worker stays, or another trusted worker can run the job. With neither, the same machine still makes the second replay. A finisher that is gainsaid is open too, as b2-mends-2
Found by: an independent test of the fixes to legs and late roots, on 3220693e

## How it showed

A faulty trusted worker had confirmed a lie. The honest checker's root came late, and the job was recalled. The same trusted worker confirmed it again, while the checker was online and idle.

## Cause

The leader counted its wait for the checker from when the run was closed, so that was over before the recall began.

## Fix

The wait starts again at the late root. For two runs' time and 20 s, only that worker is offered the job (`awaitsLateWorker`).

If it has left again, the trusted worker that was gainsaid leaves the job to any other that is online and can run it (`passesUp`).

## Test

`TestAWorkerWhoseLateRootHasGainsaidAReplayIsAskedBeforeAnother` and `TestAReplayThatALateRootHasGainsaidIsMadeAgainByAnotherTrustedWorker` in `internal/protocol/schedule`. The second failed before its fix.

## Cost

A cheat that sends a false late root can hold its job for that wait, and for one more run's deadline. The second replay then waits for the other trusted worker, however busy that is. If that one loses run after run, the recall ends as blocked.

## What else was tried or weighed

To bar that trusted worker from the job for good would let any cheat block a result in a cluster with one trusted worker.

The first two versions of the second test passed without the fix. A worker that has had a job already leaves it to others for a moment, and an idle or lightly loaded one takes it in that time.
The bug needs the other trusted worker to have a full queue.

## Attempt to break it

An independent tester: Ran only the script again. It passes, and wait exits 3.

## A second reader

What is left is no limit, since the ledger has the root that differs. The reader proposed to prefer another trusted worker, which is now done. For a cluster with only one, no fix is known, and no test is marked for it.

An independent tester: The fix holds when the trusted run was a whole replay, and when a sound trusted worker is free. If it was a finish, the same machine confirms its wrong result while the late worker is idle (b2-mends-2).
