# Every token ended a second time, when a new node came back

Ids: b2-turns-4
State: fixed
Found by: an independent attempt to break the latest fixes

## How it showed

After `--lost 2,3` on two new machines, node 2 died before it had caught up. The others ended every token, and were later restarted with `--lost 2`. When node 2 returned, it ended all the new tokens.

## Cause

Our fix of b2-known-34 named the occasion by the present count of overrides, which the restart had raised. `lists-lost` did not say which loss had set it.

## Fix

`lists-lost` holds the last term of the surviving logs, and nodes pass that on. An ending for that term, or a later one, settles it.

## Test

`TestANodeThatReturnsLateEndsNoTokenAgain` in `cmd/twinstep`. It puts the file back by hand, and was not run on the old code. The tester's script failed before, and passes.

## Cost

None.

## What else was tried or weighed

We had seen this case on paper, and called it rare and safe. The count of overrides at the gate would not do either, since each node lifts the term above those that it has heard.

## Attempt to break it

An independent tester: The script passes. Lost most machines before and after a restore, and 33 times on five nodes with random start orders and kills: an operator's token always worked afterwards, and no node stuck.
