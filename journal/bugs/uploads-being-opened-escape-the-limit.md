# A token could begin more uploads to the bucket than its limit allows

Ids: guarded_urls, D120
State: fixed
Found by: an independent check, in which one token got URLs for 180 GiB

## Cause

Every 2 s a node counts each party's unused uploads afresh. It left out one that had passed the limit's check and was still waiting for the bucket.

## Fix

Such an upload counts too.

## Test

`TestAnUploadCountsAgainstALabWhileItIsBeingOpened` fails without the fix.
