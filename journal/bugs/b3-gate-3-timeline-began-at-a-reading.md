# A batch's timeline began at a reading, and its test failed by chance

Ids: b3-gate-3
State: fixed
Found by: a run of CI, on 7e138947

## How it showed

A batch had 23.99 slot-seconds, where the test wanted 24. That one failure refused a whole change, which had passed the gate before.
It failed in 74 of 3,000 processes. Within one process it never failed, in 6,000 repeats.

## Cause

There were two. `notify.UntilBeat` counts from the real start of the process, so on a fake clock the readings fell at another phase in each process.
And at some phases the count was really wrong. Under a leader whose clock was off, a batch began at the reading before or after its submission. That is up to a second.

## Fix

A node notes when it applies a submission, and a batch begins then. On a fake clock the beats count from 1970.

## Test

`TestABatchIsCountedFromItsSubmissionToItsEndWhateverTheLeadersClock` tries 143 phases, with a leader that is right, ahead or behind. It still wants exactly 24, and it failed at the first phase before the fix.

## Cost

A second of the gate.

## What else was tried or weighed

A margin of 0.1 would have passed, and hidden the fault. Phases finer than a millisecond fail by 0.01, since the ledger's clock counts milliseconds.
We had repeated new tests with `-count`, which cannot show chance that is drawn once for each process.
