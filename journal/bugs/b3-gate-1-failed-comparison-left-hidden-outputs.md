# A failed comparison left outputs in a hidden folder

Ids: b3-gate-1
State: fixed
Found by: a run of CI, on cc2d9377

## How it showed

`exec` exited 1, since its comparison had found a difference. But `.partial-download-*` in its folder had an output. That needs the output to be accepted before the comparison ends, so an earlier run had passed.

## Cause

Since 357a8738 every output is fetched while the batch runs. A download that is interrupted keeps them for the next, and it took any ended context for an interruption. A failed comparison also ends the context.

## Fix

It keeps them only after a plain cancellation, a signal or a deadline. A caller that gives a cause of its own has them removed.

## Test

The case "called off" of `TestOutputsAreFetchedDuringTheWaitAndNamedOnlyAfterIt`, which failed before, with no chance in it.

## Cost

None.

## What else was tried or weighed

To have the test of `exec` pass over hidden folders would leave outputs on the disk that the lab was told not to use.
