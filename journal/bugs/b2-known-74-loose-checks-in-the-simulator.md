# The simulator would have hidden a prefix that was logged under the wrong attempt

Ids: b2-known-74
State: fixed for prefixes. The times of answers and of reports are still a model's
Found by: an independent check of changed tests

## How it showed

By reading. To save time, the simulator signs an honest prefix only when it is logged, and it signed for whichever attempt the entry named.

## Cause

The placeholder for the signature was the same for every attempt.

## Fix

It now names its attempt. Under another it gets no signature, so the ledger ignores the prefix, as it would a real one.

## Test

None of its own, since it is part of the tests. Those of finishes in `internal/testbed/sim` need their prefixes to count.

## Cost

None.

## What else was tried or weighed

An answer is still never charged more than `ReplayTime`, and the runs of days still report every 15 s. To change either would change the workload that the limits were set for, so both were left.
