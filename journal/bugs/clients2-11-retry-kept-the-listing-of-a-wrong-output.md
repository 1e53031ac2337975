# `retry` kept the list of files of a wrong output, and the result was trusted

Ids: clients2-11
State: fixed
Found by: an independent tester of the clients, on ee6649e

## How it showed

A model listed `runs/job/` by itself, and read one file there. After an alarm, `retry --wait` exited 0 and `report` said `yes`, but the retried job had seen the wrong output's names.
A model that only listed it got no alarm at all.

## Cause

`exec` looked for the origins only of files whose bytes travel. Listings, sizes and missing names travel in the program too.

## Fix

If the program holds any of those for a path in a saved output, every member says that it was built on that output (`noteDescribed`). The entry of a file that `--file` gives does not count, since it
is there only for its time. To count it would tie every member to every other's input. A name that a job is told is missing, and that no trial asked for, does not count either.

## Test

`TestAJobThatHasSeenTheNamesOfAWrongOutputGetsItsAlarmAndIsNotRetried`. Without the fix: `got 0 alarms`. The tester's script prints `ok: retry refuses`.

## Cost

An alarm on such an output marks every member, and the lab repeats both `exec`s.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix and reran the script, which passes. No new case was tried.
