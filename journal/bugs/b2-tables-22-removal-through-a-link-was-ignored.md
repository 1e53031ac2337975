# A removal through a saved link to a directory was ignored

Ids: b2-tables-22
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

Tuesday found `current/STOP`, which the lab had removed.

## Cause

Only names that were still there were checked for changes.

## Fix

A removal in such a copy is refused as an edit is, unless the file has gone where the link leads too.

## Test

`TestAChangeAtOnlyOneEndOfASavedLinkIsNotIgnored`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To refuse every such removal would stop a lab that tidies with `find -delete`.

## Attempt to break it

An independent tester: Its script meets the refusal. A removal at the link's other end is ignored with --take (b2-stages-5).
