# A trusted worker ran a cancelled job to its end

Ids: cancel-1
State: fixed, but for a prefix that differs
Found by: reading the code

## How it showed

A job's first run was lost, and its prefix was to be checked. The checker was lost too, or never started, and the lab cancelled the job. The check fell to a trusted worker, which ran the whole job. An endless one held that slot for good.

## Cause

Only a drawn checker was closed once it had signed far enough. The ledger never kept a trusted run's prefix.

## Fix

The same rule now holds for a trusted run. It stands in for every checker, so its prefix must bear out every attempt that is not refuted. The ledger keeps it only then, so it never differs from a prefix that stands, and is never judged.

If two prefixes differ, the run still goes to its end. Only a whole root can be a witness. To refute one on a trusted prefix alone would expose an honest worker whenever a trusted machine flips a bit.

## Test

`TestATrustedRunOfACancelledJobNeedOnlyBearOutWhatWasSigned` in `internal/protocol/ledger` fails without the fix.

## Cost

None.
