# With a column in `--include`, a new row ran every member again

Ids: b2-tables-24
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

All three jobs were submitted, and not one.

## Cause

The flag was written out before it went into the digest of what members have in common.

## Fix

That digest has the flag as it was typed. The files' contents are checked as before.

## Test

`TestANewRowRunsAloneThoughIncludeNamesAColumn`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To put the paths into each member's digest would run every such finished command again.

## Attempt to break it

An independent tester: Its script passes. New rows ran alone, and edits of included files gave fresh outputs. A folder that the last release had saved did not run again.
