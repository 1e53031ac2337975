# A taken link missed the lab's edit of its target

Ids: b2-tables-21
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

Night 2 started from the forecast, and not from the analysis.

## Cause

The saved copy that stands for the link was taken, and never compared with its target.

## Fix

A taken copy that differs from its target is refused. The advice makes a real link of it.

## Test

`TestAChangeAtOnlyOneEndOfASavedLinkIsNotIgnored`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Both files are read once more.

## What else was tried or weighed

To take the target instead would not cover a link inside a taken directory.

## Attempt to break it

An independent tester: Its script meets the refusal. A file that is removed where a taken link leads is still given (b2-stages-5).
