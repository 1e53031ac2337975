# Last night's named pipe was a plain file tonight

Ids: b2-plain-6
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

A script ran `[ -e p ] || mkfifo p`, and left the pipe. On the next night its reader did not wait, and read nothing. `exec` exited 0, and the comparison passed.

## Cause

A named pipe is an empty file in the job's folder, and the record said no more of it. The run outside starts from the same record.

## Fix

The file's mode in the record has a bit for a pipe. The jail and the run outside make it a pipe again, whether `--keep` has the file or not.

## Test

`TestANamedPipeIsStillOneInLaterNights` in `cmd/twinstep` failed first.

## Cost

An output with a pipe has a `.twinstep-folder`. Inherited pipes count among the 1,024 that a job may make.

## What else was tried or weighed

Nothing else was built. To leave pipes out of the record would be right for this script, but not for one that makes its pipe only on the first night.

## Attempt to break it

An independent tester: Its script passes. Pipes were right over three nights when renamed, taken, linked to, dropped by --keep, or edited in the saved folder. A script that removes 520 pipes and makes them again is now refused on its second night (b2-lists-4).
