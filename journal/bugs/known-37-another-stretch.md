# A colluder that kept silent had another stretch sampled

Ids: known-37

State: fixed, but for [the pay of colluders who are never found out](protocol-6-left-open.md)

Found by: the review of 7d183a9, the known limits

## How it showed

Only read at first. In a test, one colluder was asked for states 3425 to 3494 and kept silent. Its accomplice was asked for 2655 to 2724.

## Cause

The job stayed in the sample, but each delivery drew its own stretch.

## Fix

An attempt's record keeps the draw of its sampled delivery, and all who hold the same root get that draw. Another root gets a new one, since its workers may have seen the first. The free second draw of a checker went with [promises-1](promises-1-every-member-is-heard.md).

## Test

`TestASilentColludersAccompliceIsAskedForTheSameStretch` in `internal/protocol/ledger` fails without the fix.

## Cost

One more field in the record of an attempt whose delivery is sampled.

## Attempt to break it

An independent tester, on 5b4fefd, only read the change and ran its test, and found nothing.

Another checked [the argument about the pay](protocol-6-left-open.md#attempt-to-break-it) on 18ce5f0. It holds, though replays of unusually long runs could still cap the gain.

An independent tester, on 707707ae, read that argument again. **It holds.** The false length hangs on one step that nobody takes, and only a replay is sure to take it. It bears on pay, and is part of the gamble that the draw bounds.
