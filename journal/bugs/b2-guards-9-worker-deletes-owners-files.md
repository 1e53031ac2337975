# A worker deleted its owner's own folder `traces`

Ids: b2-guards-9
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

An owner gave `--data` a disk that already had her `traces`. The first start deleted all of it.

## Cause

The trace store removed whatever it did not know. So did the cache in `inputs`, and a node in `blobs/drafts` and `blobs/parts`. Files named `nodes`, `status.json` or `identity.pem` were replaced.

## Fix

Each of the four removes only plain files with its own kind of name. A worker refuses a directory that no worker has used, if it has files under a worker's names.

## Test

`TestAWorkerNeitherDeletesNorReplacesItsOwnersFiles` in `internal/worker` and `TestAStartDeletesNoFileOfTheOperatorsOwn` in `internal/storage/blob` fail without the fix. The tester's script passes.

## Cost

A directory that has lost both `lock` and `identity.pem`, but not the rest, must be emptied before a worker starts in it.

## Attempt to break it

An independent tester: A worker was started twice on a folder with ten files of the owner's, in `inputs` and beside it. Only one went, named `status.json.new` on purpose. The original script passes.
