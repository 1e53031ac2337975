# A directory that was listed before last night's output lost the mode that its job gave it

Ids: b2-links-2
State: fixed. The fix of b2-lists-1 had brought back this fault of 88c8937c
Found by: an independent attempt to break the last fixes to records of folders, on 076ff166

## How it showed

Monday ran `chmod 700 d`. Tuesday listed `d`, and then Monday's output, and found 755.

## Cause

That fix dropped the condition that the listed item is a file.

## Fix

The condition is back.

## Test

`TestADirectoryThatIsListedBeforeAnOutputHasTheModeThatItsJobGaveIt` in `internal/protocol/chunk/folder`. It failed before the fix.

## Cost

None.

## What else was tried or weighed

Nothing.
