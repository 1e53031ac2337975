# A member could no longer update a guessed file behind a link

Ids: break-client8-1
State: fixed
Found by: an independent tester of the fixes to the clients, on 94cc51f5

## How it showed

`state_2` was a link to `../archive/s2`, and the model rewrites its state at its end. Member 2 failed for writing outside its folder, with no cure. On 50c21cca it was right.

## Cause

The second attempt at [guessed-link](guessed-link-out-of-the-folder.md) kept the link unless the trial had changed the first member's file. A trial that is stopped has not done so yet, and a control run never does.

## Fix

That attempt is undone. No trial can show what every member will write.

## Test

`TestAMemberCanUpdateAGuessedFileBehindALinkThoughTheFirstDoesNot` fails without the fix. The tester's script passes, and is `check/bugs/fixed/member-updates-linked-state.sh`.

## Cost

guessed-link is open again, as on 50c21cca.

## Attempt to break it

The tester who found it, on 5c16ac23, ran members that write over, rename onto, or remove and make again such a file, and one whose trial is stopped. All were as with 50c21cca.
