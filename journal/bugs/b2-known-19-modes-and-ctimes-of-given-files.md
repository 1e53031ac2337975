# A given file is never read-only, and has no ctime of its own

Ids: b2-known-19
State: open
Found by: an independent test of the jail

## How it showed

A file with the mode 444 has 644 in a job, and its ctime is the time of its contents.

## Cause

A pack keeps only the time of the contents and the executable bit.

## Fix

None. The option below was weighed on paper, and was not built.

## Test

`TestKnownBugALabsFileHasNoCtimeOfItsOwn` is expected to fail. That a given file can be written is [a promise of the manual](../wrong-results.md).

## Cost

None.

## What else was tried or weighed

Both could go into the pack. No copy keeps a ctime, so a copy of an input would then have another digest, and a repeated `submit` from it would be refused. The read-only bit alone lacks that fault, but changes the digests of inputs that earlier releases stored.
