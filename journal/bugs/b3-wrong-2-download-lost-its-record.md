# A whole download looked interrupted to the next night

Ids: b3-wrong-2
State: fixed
Found by: one failure of another test

## How it showed

`submit --out mon` exited 0. `exec --after mon` said that an interrupted run had saved only some members. In a loop it was one download of 169.

## Cause

When its wait ends, the command locks the folder and rewrites its record without the lines that no longer count. The early download was still running, and added its lines to the old file.
The last pass took those outputs for recorded.

## Fix

The last pass, which has the lock, records every output.

## Test

`TestTheLastPassRecordsAnOutputWhoseEarlyLineIsLost`, in `client`, failed without the fix.

## Cost

The record has one more line for each early output, until the next command tidies it.

## What else was tried or weighed

To leave a hidden folder's record untidied would mend this one race, and keep the trust in lines that were written without the lock.
