# Python's `status()` did not remember an alarm that it had shown

Ids: operator4-10

State: fixed

Found by: an independent tester of the operator's tools, on bed989cb

## How it showed

`status()` showed an alarm, and an earlier backup was restored. The batch was then whole, with no warning, and `download()` handed over the wrong output. It did so in 2 runs of 2.

## Cause

The client checked history, and so remembered it, only for a batch that was whole.

## Fix

It does so for a batch with an alarm too.

The tester read a narrow twin in the command line, which gives the same check 2 s after it has shown an alarm. If no node answers by then, that alarm is not remembered. That was not run, and is unchanged.

## Test

`check/bugs/fixed/restore-forgets-alarm-seen-in-python.sh`, the tester's script. It fails on 50c21cca.

## Cost

One more call for the status of a batch with an alarm.

## Attempt to break it

An independent tester reran the script on ee0e61e6, which passes. They read the client's other calls that return a batch or results, and each checks history. They ran no case of their own.
