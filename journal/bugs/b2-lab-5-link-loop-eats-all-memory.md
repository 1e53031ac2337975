# A repeated `exec` took all memory for a directory with a link to itself

Ids: b2-lab-5
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

`ln -sf` was given twice, which left a link to a directory of `--file` inside it. The repeat grew without end.

## Cause

The walk that digests an input resolved each directory's path, so Linux never saw too many links.

## Fix

It goes by the path as given, like the packing of inputs, and gets the same error.

## Test

`TestARepeatRefusesAGivenDirectoryThatHasALinkToItself`, in `cmd/twinstep`. It was not run without the fix, since that takes all memory. The tester's script, which showed the bug, now meets the refusal.

## Cost

None.

## What else was tried or weighed

A set of the directories on the way would be a second rule beside the packer's.

## Attempt to break it

An independent tester: Its script ends at once in a refusal. No other input was tried.
