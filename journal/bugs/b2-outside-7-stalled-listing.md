# One stalled listing held a job for ever

Ids: b2-outside-7
State: fixed
Found by: an independent test of what the code assumes of S3, OCI and nginx, on 88c8937c

## How it showed

A job still waited 200 s after the store was well again.

## Cause

The library limits only the wait for headers. Each call had its own limit on time, and listings had none.

## Fix

Every request of the S3 library goes through `transfer.Watched`, which ends it after a minute of silence. Puts and gets have lost their limits on total time.

## Test

`TestACallToAStoreThatFallsSilentEnds` failed first. `TestAWatchedRequestEndsBySilenceAndNotByLength` has the slow case. The original script no longer reaches its case: it stops with "no workers".

## Cost

A stall costs a minute. A store that trickles is waited for.

## What else was tried or weighed

A deadline for each kind of listing would be three more copies of the rule.

## Attempt to break it

An independent tester: The new script fails on 88c8937c as the original does, and passes with the fix in 69 s. The original stops at "no workers" with the fix, and not on 88c8937c.

The find's own script now stops at "no workers", since `owner add` waits for the stalled listing. A copy that adds the owners first passes. An independent tester found it as strict: both fail on 88c8937c.
