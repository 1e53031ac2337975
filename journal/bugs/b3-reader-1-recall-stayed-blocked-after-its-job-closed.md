# A recall stayed blocked, though a party could run it again

Ids: b3-reader-1
State: fixed
Found by: an independent reading of the indexes that ended the ledger's stalls

## How it showed

Every party had a run in a recall, and three replays had failed. The recall was blocked, and stayed so. The output was withheld until somebody ran `audit`.

## Cause

A blocked recall's job closes, which releases its runs. Their parties may then be drawn again, so the recall no longer lacks anything that cannot be had.
On 810e1c4c any worker's next change had all recalls reviewed, which hid that. Since 6af857b0 only a change of the facts that recalls rest on does.

## Fix

A job that has just closed opens its blocked recall again, if something can now end it.

## Test

`TestARecallThatEveryPartyHasRunOpensWhenTheirRunsAreReleased`, which failed before.

## Cost

One more look at a job, when its recall is blocked.

## What else was tried or weighed

To count the closing as news would have all recalls reviewed for the sake of one.
