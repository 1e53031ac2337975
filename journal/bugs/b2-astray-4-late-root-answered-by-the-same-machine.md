# A late true root was answered by the trusted worker that it contradicted

Ids: b2-astray-4
State: fixed while the late worker stays. If it goes again, the same machine may still make the second replay
Found by: an independent test of the fixes to legs and late roots, on 3220693e

## How it showed

A faulty trusted worker had confirmed a lie. The honest checker's root came late, and the job was recalled. The same trusted worker confirmed it again, while the checker was online and idle.

## Cause

The leader counted its wait for the checker from when the run was closed, so that was over before the recall began.

## Fix

The wait starts again at the late root. For two runs' time and 20 s, only that worker is offered the job (`awaitsLateWorker`).

## Test

`TestAWorkerWhoseLateRootHasGainsaidAReplayIsAskedBeforeAnother` in `internal/protocol/schedule`.

## Cost

A cheat that sends a false late root can hold its job for that wait, and for one more run's deadline.

## What else was tried or weighed

To bar that trusted worker from the job for good would let any cheat block a result in a cluster with one trusted worker.

## Attempt to break it

An independent tester: Ran only the script again. It passes, and wait exits 3.

## A second reader

What is left is no limit, since the ledger has the root that differs. Not yet tried: prefer another trusted worker for the second replay, for a bounded time. No test shows this case.
