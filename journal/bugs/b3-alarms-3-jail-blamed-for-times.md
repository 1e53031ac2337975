# The comparison blamed the jail's rewriting for printed times

Ids: b3-alarms-3
State: fixed
Found by: a study of twelve real programs, on 810e1c4c

## How it showed

Of MOM6, whose numbers were right, `exec` said "the jail gives it wrong results, because it takes some constants for instructions".

## Cause

The run with less rewriting was compared with the job. It also has another clock, since it has no meters.

## Fix

It is compared with a control that differs only in the rewriting, and the message shows what differs. See [false alarms](../false-alarms.md).

## Test

The script `false_alarms`, with `work wrong`, which got that message on 810e1c4c. In the script `compare`, a constant that is really rewritten is still named.
