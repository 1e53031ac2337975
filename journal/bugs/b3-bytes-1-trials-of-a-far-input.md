# On busy cores, far more bytes seemed to cross a node that has a bucket

Ids: b3-bytes-1
State: fixed
Found by: an independent test of the bucket, which adds up what the node's process reads and writes

## How it showed

Sixty jobs shared an input of 100 MB, and workers and the lab moved 2,900 MB. The node moved 8% of that on idle cores, and 12 to 28% on busy ones. The test allows 10%.

## Cause

We read the node's counter every 5 s, with everything on one busy core. It rose in steps: by 216 MB at the submission, and by 112 MB at 30, 105 and 135 s after that.

- Only 100 MB came over the node's link: the check of the input. The next 112 MB were the admission test, whose first step reads the whole input, through a socket to the confined child.
- A child ends after 30 idle seconds. Linux then adds its counts to its parent's, so the same bytes were counted again. A quick batch had ended before that.
- After [a rest of a second for each MiB](../inputs-in-the-bucket.md) came the next test or timing, and so on for as long as the batch lasted. So the cost grew with time, and not with work.
  An input that is larger than the node's 256 MiB of blocks does cross the link again each time.

## Fix

- One test is enough for a program whose input is only in the bucket, as it is for one with a large state. With under 100 jobs, one trial also serves for all three timings. This alone gave 339 MB, which still fails.
- A child reads its parent's files through [shared memory](../each-byte-once.md#the-childs-reads). With both, it is 120 MB, or 4%, on one busy core in 144 s.

The second halves the copies of each byte. But the test cannot see those that are left, since it counts only system calls. What crosses the link has not changed.

## Test

`TestOnFarInputsATestIsTheFirstTimingAndOtherTrialsWaitTheirTurn` and `TestOneTestThatTakesAStepWillDoForAFarInput`. The test that found it is not in the gate, since it takes minutes.

## Cost

A small batch's deadlines rest on one timing of an executable's step, where they had three after some minutes. Its one admission test is never replaced.
