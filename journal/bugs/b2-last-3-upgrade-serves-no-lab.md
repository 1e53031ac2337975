# After an upgrade in place, no lab is served until a worker or the operator calls

Ids: b2-last-3
State: fixed
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: availability, minor. Regression against 88c8937c: **yes**. Promise: docs/upgrading.md step 5 ("and then serves"), docs/recovery.md ("If only the processes have restarted, on Linux, that is all").
Trigger: a node with no bucket and no worker online is upgraded from 88c8937c, with no boot or copy. The lab is refused for the 30 s tried, and `--lost` is advised. Any command of the usual operator ends it. It is the same from f12b5150, 759394f8 and 93e004dd.
Cause, by reading: earlier releases wrote no seal, and only an upgrade from the first counts as a witness (internal/coordinator/opening.go). The changelog names only boots and copies.
Repeats: 3 of 3. A restart of either version alone serves.
A fix that nobody has built: it may be enough to say in step 5 and the changelog to run `cluster status`.

## Fix

At the start that converts a directory, the node seals a note that the file system shows to have been in use since this boot. It was written after the boot, later than it was made, and has not had its times set since. A stamp beside it shows that this release has run there before, and then nothing is sealed. A majority of seals opens the cluster, as after any restart.

## Test

The tester's script, with the real 88c8937c, failed before and passes. `TestOnlyANoteThatWasOverwrittenSinceTheBootStandsForASeal` in `internal/storage/offdisk` has the cases. It calls new functions, so it was not run on the old code.

## Cost

For this one start, the boot is judged by the clock. If that is behind the note's time, an image passes, as it did under the earlier release. The node still waits for a worker or the operator if the file system has no times of birth, or if it has noted nothing since its boot.

## What else was tried or weighed

Taking every upgrade for the operator's word is simpler. But a snapshot from just before an upgrade is the likeliest old image, and a container starts the new program on it.
