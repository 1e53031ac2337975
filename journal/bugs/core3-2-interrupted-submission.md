# An interrupted submission decided the options of the next

Ids: core3-2

State: fixed

Found by: an independent tester of the core

## How it showed

A `submit` of 100,000 jobs was interrupted, and `status` knew no such batch. The same file was then submitted with `--trusted-share 1`. That call was refused, and yet it made the batch, with the first call's options.
In another run, a deadline of the interrupted call ended every job as unresolved.

## Cause

A large batch is logged in several entries. A call went on with a half that had the same jobs, and kept that half's options.

## Fix

A call goes on with a half only if it also has the same options and temporary programs, and retries the same batch. Any other call starts afresh, and late entries of the first are ignored.

## Test

`TestAnInterruptedSubmissionLeavesItsOptionsToNoOther` in `internal/protocol/ledger` fails without the fix. The reproduction passes.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. It raced two submissions of 60,000 jobs with one name and other options, three times, on three nodes.
Each batch had the options of one call, no call hung, and the call that asked for more protection than the batch had was refused.
