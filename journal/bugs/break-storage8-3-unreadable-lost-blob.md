# A lost blob that could not be opened kept its node `recovering`

Ids: break-storage8-3
State: fixed
Found by: an independent tester of the fixes to restores and blobs

## How it showed

Root put a lost blob back without `chown`. The node said that it was handing the blob on, and `/readyz` gave 503, until somebody uploaded it.

## Cause

[The fix of operator4-3](operator4-3-follower-without-a-blob-that-came-back.md) counted any file of that name as a copy.

## Fix

It counts only a copy that can be opened.

## Test

`check/bugs/fixed/blob-put-back-unreadable.sh`, the tester's script, fails without the fix.

## Cost

None that was seen.

## Attempt to break it

The same tester reran the script on 311ccb0f, which passes, and read the change. They tried nothing else.

Another, on 977e5f3b, put a lost blob back empty, cut short and with other bytes. The node became ready each time. A *directory* under the blob's name still kept it `recovering`, which is [break-last10-3](break-last10-3-directory-for-a-lost-blob.md).
