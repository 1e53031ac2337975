# A suspended owner's second machine kept its older lies

Ids: core3-6

State: fixed

Found by: an independent tester of the protocol, on 00d50eb

## How it showed

Two owners colluded on several machines. A wrong result of their first machines was refuted, and then one of their second. An older lie of the second machines, 4,600 results back, was never recalled, and `wait` exited 0.

## Cause

Once an owner was suspended, each further wrong result of its own was skipped, so as not to repeat the search. But the search without limit is of one machine's results.

## Fix

Each machine that held a wrong result is searched, unless it has been since its latest result.

## Test

`TestEachMachineThatHeldAWrongResultHasItsOlderOnesRecalled` fails without the fix. The tester's script now passes.

## Cost

More recalls after a suspension. A worker has a new field.

## Attempt to break it

An independent tester, on 707707ae, read the change, and ran the script four times. Two runs passed. Two could not tell, since the colluders' last job was not accepted; in the one that was read, they had been caught before it was. It tried no new case.
