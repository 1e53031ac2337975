# After a Ctrl-C while `exec` saved, no alarm reached the next night

Ids: clients3-20

State: fixed

Found by: an independent tester of the clients, on 00d50eb

## How it showed

Monday's `exec` was interrupted while it saved. Tuesday went on from the members that were there, and exited 0. An audit then gave one of them an alarm. Tuesday's member got none, and `report` said yes.

## Cause

A member's folder appears before the memo records whose output it is. Tuesday took such a file for one of the lab's own, so the cluster knew of no link.

## Fix

`exec` refuses an input from a member's folder that exists, has a batch, and has no record. It says to repeat the interrupted command first, which only writes the record.

## Test

`TestNoCommandGoesOnFromAnOutputThatAnInterruptedRunDidNotRecord` fails without the fix. The tester's script now passes.

## Cost

A second `exec` cannot go on from the first members of one that is still saving.

## Attempt to break it

An independent tester, on f83be944, reran the script, in which Tuesday is refused. A lab that fills a failed member's folder by hand can still go on from it. Nothing was found.
