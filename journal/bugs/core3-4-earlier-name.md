# A convicted machine worked on under a name that it had before

Ids: core3-4, operator3-6

State: fixed

Found by: two independent testers, of the protocol and of the operator's commands, on 00d50ebd

## How it showed

One directory enrolled as `day`, and later as `night`. It was convicted as `night`. Started as `day` again, it was active, and vouched for 94 of the next 200 results.

## Cause

A key was compared with those of barred machines only when it was new to a name.

## Fix

A conviction or a quarantine now quarantines the owner's other workers with that key. A conviction also recalls what they vouched for.

A record under another owner that already had the key is not reached. One owner's machine then cannot have another's barred, and a hostile one could use two keys anyway.

## Test

`TestAConvictionReachesTheNamesThatItsKeyHadBefore` in `internal/protocol/ledger` fails without the fix. Both testers' scripts print `ok`.

## Cost

Machines that were cloned with one key are all quarantined for the fault of one. Each name must be reinstated by itself.

## Attempt to break it

Not yet made.
