# After `--lost`, the next backup replaced the only copy of a batch

Ids: b2-operator-1
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

A cluster was backed up to one name every night. Its disk went back to a snapshot, and it went on with `--lost`. After one more night, `backup` exited 0 and replaced the file that alone had the forgotten batch.

## Cause

`backup` compared the names of histories, and counts of outcomes and commands. `--lost` keeps the name, and another night brings the counts back.

## Fix

A manifest now has a digest of the ledger's state, the one that milestones use. The command sends the earlier file's counts, and the node adds the digest that its ledger had at those counts. The file is replaced only if the two are equal. That holds however the ledger came to part from the file.
A point for each `--lost` was weighed, and not built: it would miss a `--lost` that names a minority, and old images that nobody has noticed.

A file of an earlier release has no digest. It is judged as before, and is also kept if there has been a `--lost` for a majority since. A file that cannot be opened or read used to be replaced, and is now kept.

## Test

`TestABackupAfterAStartWithLostReplacesOnlyTheFilesThatTheLedgerHasBeenThrough` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

Two fields in the request, and two in the manifest. After a `--lost` that lost nothing, a file of an earlier release has to be moved away once.

## Attempt to break it

An independent tester: The original script passes. We looked for false refusals, and found none: backup replaced the files of five earlier builds after an upgrade, and its own after a growth and a restore. A loss of verdicts alone was not tried.
