# `retry` replaced one file of a wrong output that came in a folder, and the result was trusted

Ids: clients2-7
State: fixed
Found by: an independent tester of the clients, on ace4183

## How it showed

A second step had `--file last=runs`. After an alarm on the first, `retry --wait` exited 0 and `report` said `yes`, but the retried job had read the wrong output again.

## Cause

A directory that was not exactly one output was uploaded whole, with one file of each output mounted over it to pass alarms on. `retry` replaced only that file.

## Fix

Nothing is mounted over such a directory. The job says that it was built on those outputs, so `retry` refuses it after an alarm.

## Test

`TestAJobThatWasGivenAFolderWithAWrongOutputIsNotRetriedOnIt`. Without the fix: `exited 0, not 1`. The tester's script prints `ok: retry refuses`.

## Cost

The lab repeats both `exec`s.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix and reran the script, which passes. No new case was tried.
