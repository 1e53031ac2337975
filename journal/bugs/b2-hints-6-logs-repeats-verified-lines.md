# `logs` printed a job's verified lines twice

Ids: b2-hints-6
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

A job in legs ended while the command ran. Its 190 lines came out as 290.

## Cause

The command reads the accepted legs, and then the present text. It began again whenever the text's origin changed.

## Fix

It begins again after the verified text that it has shown.

## Test

`TestNoVerifiedLineIsShownTwiceWhenAJobInLegsEnds` in `cmd/twinstep/internal/show` failed first. The script that showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. `logs --follow` on a job of 3,000 lines, in legs of 300 steps, showed each verified line once.
