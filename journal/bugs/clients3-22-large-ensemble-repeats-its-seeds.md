# An ensemble of over 3,600 that seeded itself from the clock held copies

Ids: clients3-22
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

Of 3,700 members with `srand(time(0))`, 100 had another's result. `exec` exited 0.

## Cause

All jobs of a batch began within one hour ([jail-2](jail-2-members-all-alike.md)).

## Fix

Each 3,600 jobs fill the next hour, so every job of a batch begins in another second. That left 1 copy in the 3,700: a job that began
at the very end of its second read the next one's. So no job begins in a second's last tenth.

Two other ways were considered, and not built. To refuse a later job that reads the clock would turn away every model that times itself. To wrap at midnight would bring the copies back for a batch that starts in the evening.

## Test

`TestEachJobOfALargeBatchBeginsInAnotherSecond`. Without the fix: `jobs 0 and 3600 both begin 16m9s after the trial`. The tester's script prints `ok: all 3700 differ`.
On a heavily loaded machine it did not end within its own 280 s, so that run was of a copy which waits for 700 s.

## Cost

**The last of 40,000 jobs begins 11 hours after the trial**, as it might in a real night. A model that takes the day or the hour to forecast from its clock can then get another than the first members did. It must be given those as arguments.
The jail cannot tell that reading from one for a seed. Jobs can still read the same second if they are of two batches, or compute first, or
are put off by different amounts because their inputs are newer than the trial.

## Attempt to break it

An independent tester only read the change, and found nothing beyond the cost above.
