# A download missed the alarm of an output that was recalled when it began

Ids: break-client5-1
State: fixed
Found by: an independent tester of the fixes to the clients, on f83be944

## How it showed

`results --out` began while 24 outputs of two colluders were recalled, and was held until all had alarms. It exited 3, but said that they "may yet prove wrong", and left all 24 in the folder.
Go's `Outputs` ended with no error. Python's `outputs` warned of the alarms.

## Cause

The fix of [clients3-4](clients3-4-alarm-during-a-download.md) looked again only at the outputs that were in no doubt at first.

## Fix

It looks for an alarm on every output that it has handed over.

## Test

`TestARecallThatEndsInAnAlarmDuringADownloadIsNoticed` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester read the change, and found nothing. On 6586a969 the first script passed. Nothing else was run.
