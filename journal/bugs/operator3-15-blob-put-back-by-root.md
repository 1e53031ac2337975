# A blob that root put back from a backup stopped every backup

Ids: operator3-15
State: fixed in the procedure
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Root followed docs/recovery.md, and the node's own user could not read the file. Each backup then failed with `permission denied`, and saved nothing.

## Cause

The procedure had no `chown`.

## Fix

The procedure now has it. The node is unchanged. It does not take a file that it may not open for lost, or one wrong owner of the directory would have every output computed again.

## Test

None in the project, since only a document changed. The tester's script passes when it follows the new procedure.

## Cost

None.

## Attempt to break it

An independent tester reran the mended script on 196fde08, which passes. They tried nothing else.
