# An ensemble of over 3,600 that seeded itself from the clock held copies

Ids: clients3-22
State: fixed, but for the time of day, batches of over 82,800 jobs, and unrelated batches
Found by: an independent tester of the clients, on 00d50ebd. That two batches of one `exec` share seconds was read from the code by an earlier one.

## How it showed

Of 3,700 members with `srand(time(0))`, 100 had another's result. `exec` exited 0.

## Cause

All jobs of a batch began within one hour ([jail-2](jail-2-members-all-alike.md)).

## Fix

Each 3,600 jobs fill the next hour, so every job of a batch begins in another second. That left 1 copy in the 3,700: a job that began
at the very end of its second read the next one's. So no job begins in a second's last tenth.

Two other ways were considered, and not built. To refuse a later job that reads the clock would turn away every model that times itself. To wrap at midnight would bring the copies back for a batch that starts in the evening.

That fix had a cost: the last of 40,000 jobs began 11 hours after the trial, so a model that takes the day to forecast from its clock could get the next one.
After a trial at 23:30, so could the first job, as it could before that fix.

**The second fix** keeps all those seconds in the trial's day (`home/calendar.go`). Jobs fill the hour after the trial, then the rest of the day, and then go backwards from the trial.
They leave out the day's last hour, or half of what is left of the day if that is less, since their clocks run on. If the lab has given `--env TZ`, it is that zone's day, and the seconds that are in UTC's day too come first.
A job with an input that is newer than the trial has the day of its submission ([clients4-11](clients4-11-same-second-in-a-chained-night.md)).

In a job that begins before the trial, only the date goes back. What it writes is still newer than all that it was given, so it picks the same restart file.

`exec` also notes the seconds of each of its batches in its memo, and the program of a later batch has that list. Its jobs leave those seconds out.

## What is left

- **The time of day.** 40,000 jobs that read other seconds cannot all read the same hour, which has 3,600. The jail cannot tell a reading for a seed from one for the hour, since both are a call of `time`.
  So no fix is possible for both. For the same reason, the jobs after a day's 82,800th can get its last hour, and those after the 86,400th get the next day.
- A job that begins before the trial sees a negative age for a file that is newer than its date, its own files included. Before this fix, that job saw the lab's files as up to 11 hours too old.
- A batch knows nothing of another, unless both are of one `exec`. So two can share seconds, as two processes at home can. So can jobs that compute before they read the clock, and [those of which only some have new inputs](clients4-11-same-second-in-a-chained-night.md#what-is-left). A retry keeps its job's second.

## Test

`TestEachJobOfALargeBatchBeginsInAnotherSecond`. Without the fix: `jobs 0 and 3600 both begin 16m9s after the trial`. The tester's script prints `ok: all 3700 differ`.
On a heavily loaded machine it did not end within its own 280 s, so that run was of a copy which waits for 700 s.

The second fix has `TestEveryJobOfANightHasTheDateOfItsTrial`. Without it: `a job begins at 2027-01-07 ..., and its trial at 2027-01-06 20:00:00`. `TestJobsBeginInOtherSecondsOfTheTrialsDay` has whole batches in four zones.
`TestALaterBatchOfOneExecLeavesTheSecondsOfTheEarlierAlone` and `TestAMemberOfALaterBatchBeginsInNoSecondOfAnEarlierOne` fail if the list of taken seconds is ignored.
`TestKnownBugALateJobOfALargeBatchHasAnotherTimeOfDay`, `TestKnownBugABatchWithMoreJobsThanADayHasSecondsReachesTheNext` and `TestKnownBugTwoBatchesOfOneProgramShareSeconds` are expected to fail.

## Cost

The commitment's format is 7. A job's seed no longer depends on its lab's name, so that `exec` can work it out. Each reading of a date has one more instruction.

## Attempt to break it

An independent tester only read the change, and found nothing beyond the cost above.

The second fix: an independent tester, on d7e9bb40, ran 40 members in a zone where the trial was at 23:59:40. All began in other seconds of that day, 30 of them before the trial. Their clocks agreed with each other, and sleeps and waits until a date took as long as at home.
Those 30 saw their own files in the future, as said above. So a file that they stamped with their own date was older than one that they had written before. The two batches of one `exec`, on 94cc51f5, shared no second.
