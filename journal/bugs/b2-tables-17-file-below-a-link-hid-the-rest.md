# A file that was given below last night's link hid the rest of the directory

Ids: b2-tables-17
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

With `--file INPUT/wind=...` the model lacked `INPUT/runoff`.

## Cause

The link was deleted to make room for the given name.

## Fix

That is refused, with the `--file` that names the place where the link leads.

## Test

`TestAGivenFileDoesNotReplaceALinkAboveIt`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The lab changes the flag.

## What else was tried or weighed

To follow the link in silence would let a record, which workers write, choose where the lab's file goes.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
