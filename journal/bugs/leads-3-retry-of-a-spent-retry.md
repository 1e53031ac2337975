# `retry` said "Submitted" and ran nothing

Ids: leads-3

State: fixed

Found by: an independent tester of the clients, by reading

## How it showed

`tue-retry` had ended with its job unresolved. `retry tue` said that it was submitted, and exited 0. By the code, the same held for an alarm.

## Cause

A repeated call returns the batch that it made before, and the command did not look at how that had ended.

## Fix

If that batch has ended with an alarm or with a job that is not accepted, the command exits 3, and names the one that runs those jobs. It still changes nothing. With `--wait` it exited 3 already.

## Test

`cmd/twinstep/testdata/retry.txtar` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester, on 7f5ba05d, with a cluster. A repeat exited 0 while the retry ran, and 3 once that was cancelled, also with `--json` and `--batch`. The command that it names ran the jobs.
But after that it still exited 3: [break-client4-2](break-client4-2-retry-that-was-made-good.md). An alarm was not tried.
