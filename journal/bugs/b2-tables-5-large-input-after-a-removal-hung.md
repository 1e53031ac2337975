# `exec` never ended if a large file came in the place of a removed one

Ids: b2-tables-5
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The trial began again and again.

## Cause

The withdrawn removal still hid any given file of that name. The trial then reached the lab's file, which was too large, and gave it once more.

## Fix

A removal hides no given file once the lab has renewed its own. A large file that has already been given is refused, so the trials have a bound.

## Test

`TestALargeFileMayComeInThePlaceOfOneThatANightHasRemoved`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

The bound alone would have made a refusal of the hang.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
