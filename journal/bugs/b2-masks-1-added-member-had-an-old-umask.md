# A member that was added under another umask failed its comparison

Ids: b2-masks-1
State: fixed
Found by: an independent attempt to break the fix of K16, on 55583882

## How it showed

A repeated `exec` added a member under another umask. The model showed its umask, and `exec` exited 1 with "cannot tell why".

## Cause

The fix of K16. The job kept the first batch's umask and size of memory, and the native run had the new ones.

## Fix

Each batch has those of the command that submits it, also with `--keep-session`. Members that have run stay as they are, as at home.

## Test

`TestAMemberThatIsAddedLaterHasTheUmaskOfItsOwnCommand`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The members of one folder can have had different umasks.

## What else was tried or weighed

Both were weighed on paper. To give the native run the old umask would pass an output that the lab's command would not have made. To refuse the repeat would stop a night that cron carries on, though few models show their umask.

## Attempt to break it

An independent tester: Its script passes. Repeated a finished night under another umask, added a member, went back to the first umask and ran the next night. Outputs were kept, and each batch had its own command's umask.
