# After a restore, `exec` went on from a wrong file as if it were the accepted output

Ids: operator4-2
State: fixed
Found by: an independent tester of the operator's commands, on 50c21cca

## How it showed

Colluders got night 1 wrong, and `exec` saved that. After a restore, honest workers ran the same jobs, and got them right. Night 2 went on from the lab's wrong copy, exited 0, and its `report` said yes.

## Cause

`exec` compared the lab's files with its memo, but never the memo with the cluster's result.

## Fix

It exits 3 unless the job has been accepted, with the very files that were saved. To repeat the command that saved them fetches the right ones.

## Test

The second case of `TestNoExecGoesOnFromAnOutputThatTheClusterDoesNotVouchFor` fails without the fix. The tester's script passes, and is `check/bugs/fixed/wrong-copy-after-restore.sh`.

## Cost

None.

## Attempt to break it

An independent tester, on 94cc51f5, reran the script, and went on from dropped batches, and from outputs with an empty directory or hidden names. None was refused.
On ecb9f614 it found [break-client8-3](break-client8-3-two-copies-of-one-output.md).
