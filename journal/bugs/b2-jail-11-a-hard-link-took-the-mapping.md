# Writes to a mapped file were lost once a link to it was removed

Ids: b2-jail-11
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A model mapped `state`, linked `state.lock` to it, and removed that again. The output had day 10 of 30. A second name also gave a second process the `flock` that the first still held.

## Cause

`link` moves descriptors and mappings to the new name, and to remove that name detached them. Locks were compared by name.

## Fix

When a name is removed or replaced, they move to one that is left. Locks are compared by inode. A `rename` between two names of one file leaves both, as in Linux.

## Test

`TestAFileKeepsItsMappingsAndDescriptorsWhenItLosesOneOfTwoNames` and `TestTwoNamesOfAFileShareItsLockAndOutlastARename` in `internal/sandbox/jail/kernel` fail without the fix.
The tester's script passes.

## Cost

To remove a name of a linked file goes through the list of the job's own files.

## Attempt to break it

An independent tester: Gave a mapped and locked file three names, renamed one onto another, removed one and replaced one, through legs of one step. All was as in Linux.
