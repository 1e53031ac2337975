# After `submit --out`, restarts that were written 2 s apart share a second

Ids: b2-stages-6
State: fixed, but for b2-stages-6b
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer (minor), and a regression of lab-15's fix. It is what the old `newest_restart.txtar` caught. A job writes six restarts with `sleep 2` between them. The saved ones have 2 to 4 different seconds, so `stat -c %Y` or Fortran's `STAT` cannot find the newest. The journal's "as at home" does not hold, since a job skips its sleeps. Nanoseconds keep the order. On a busy machine the batch is slow enough, and the script passes.

## Cause

`DateAllAfter` (client/download.go) squeezes the times after the submission even if every input is far older. The newest input's time would be floor enough.

## Fix

Three things are wanted: no file before its inputs, none in the future, and a second for each. Only time gives all three. So a download waits for the seconds that are lacking, and then puts the files a second apart (`spool.AwaitSeconds`). That ends 10 s after the submission at the latest.

Open (b2-stages-6b): an output of more than ten files, streams included, is still squeezed if it has had fewer seconds than files. So is what `exec` saves, which does not wait. `TestKnownBugTheManyFilesOfAQuickJobShareSeconds` shows the first.

## Test

`TestAQuickJobsDownloadedRestartsHaveASecondEach`, in `cmd/twinstep`, failed without the fix. `newest_restart.txtar` is again that of 88c8937c. The tester's script passes.

## Cost

The download of a batch that was submitted less than 10 s ago can last until then, if a job has written several files.

## What else was tried or weighed

The newest input would be a lower floor, but six seconds do not fit after an input that is a second old. Times in the future would make the lab's next edit look older than the outputs. A wait with no bound would take five minutes for 300 files.

## Attempt to break it

An independent tester: The script passes. Random chains that go on from folders of submit --out kept the order of their kept files' times. Nested, linked and long names of --out work as before.
