# Three slips in a batch file silently gave a job less than it said

Ids: clients4-5, a twin of clients-6
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

`"args": [null]` gave an empty argument. A file with the name `.` gave nothing. An item of `files` with a field twice kept the last. Each job was accepted.

## Cause

Go's decoder passes over a null and a repeated field. The coordinator allowed the name `.` for a file as for a directory.

## Fix

All three are refused. The coordinator refuses the second, so that holds for every client.

## Test

`TestNothingInArgumentsOrFilesIsSilentlyDropped` and `TestAnOutputIsCheckedAgainstItsListingAndCanBeMounted` fail without the fix. The tester's script passes, and is `check/bugs/fixed/odd-items-in-batch-file.sh`.

## Cost

None.

## Attempt to break it

An independent tester, on 311ccb0f, submitted 13 more forms of `files`: nulls, `./`, `x/..`, a field repeated by an escape, and `.` for a text, an output's file and a directory.
Each was refused or gave the job its file. The script passed on 94cc51f5. Nothing was found.
