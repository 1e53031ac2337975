# `exec` exited 0 well after a member had got an alarm

Ids: b2-clients-16
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

An audit raised the alarm while a repeated `exec` waited for its comparison.

## Cause

It looked at its outputs before that wait, and afterwards only at its inputs.

## Fix

Its last call asks about the outputs again. If one is in doubt, it waits for the recall, or moves the output aside and exits 3.

## Test

`TestExecLooksAgainAfterAComparisonThatOutlastsItsDownload` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.
The first version of the test passed on 88c8937c too: its program was so short that the comparison came before the download.

## Cost

One more listing of each batch.

## Attempt to break it

An independent tester: Ran the script that first showed it, and exec exits 3. Tried nothing else.
