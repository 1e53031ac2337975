# A night that ran again lacked a file that had been added since its first run

Ids: b2-folders-7
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The lab added `params` to Monday's folders, changed the script, and repeated Wednesday. All jobs ran again without the file.

## Cause

A member that has been submitted keeps its start. That was settled before it was known that the member would run again.

## Fix

The starts of such members are worked out a second time.

## Test

`TestANightThatRunsAgainHasWhatWasAddedToAnOlderOneSince`, in `cmd/twinstep`. The tester's script failed before, and passes.

## Cost

Such a repeat looks at the saved folders twice.

## What else was tried or weighed

A command that finds only while it waits that it must begin again keeps the starts that it has.

## Attempt to break it

An independent tester: Its script passes. Nights with several --file flags, or with --take and an added member, ran again after a change of the script. They were right, and the next repeat kept them.
