# A waiting `submit --out` saved the outputs of another batch of the same name

Ids: operator4-5
State: fixed
Found by: an independent tester of the operator's commands, on 50c21cca

## How it showed

One user's machine slept while her command waited. A restore forgot her batch, and a colleague submitted other jobs under its name. Her command exited 0 with his outputs.

## Cause

Waits and downloads went by the batch's name alone.

## Fix

A batch is known by the millisecond of its submission too. A wait fails if that changes. The Go and Python clients remember it for each batch that they submit, and check it after each page of results.
A new command or client that is given only a name still gets the batch that has it then.

## Test

`TestABatchThatHasTakenTheNameAfterARestoreDoesNotPassForTheOneThatWasMeant` and Python's test of that name fail without the fix. The tester's script passes, and is `check/bugs/fixed/batch-name-reused-after-restore.sh`.

## Cost

One more call for each page of results of a batch that the client has submitted. Such a client must submit again before it can read a later batch of that name.

## Attempt to break it

An independent tester, on 5c16ac23, paused three commands across a restore. `wait` and `submit --out` for a batch whose name had been taken exited 1, and 0 with 50c21cca.
`submit --out` for a batch that was in the backup carried on, and saved the right output. Python's client was only read. Nothing was found.
