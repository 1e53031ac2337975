# `as_completed` waited for ever on a batch that could not end

Ids: b2-clients-9
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The only node lost an accepted output and the program. `wait` exited 3, but `as_completed` said nothing.

## Cause

It asked whether the batch was parked only once it had handed over every accepted output.

## Fix

It asks at each look, until the batch is settled.

## Test

`TestOutputsAsTheyComeEndOnAParkedBatchThoughOneIsLost` in `client` fails on 88c8937c. The script that first showed the bug passes.

## Cost

One more small call at each look.

## Attempt to break it

None yet.
