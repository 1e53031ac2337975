# After an upgrade in place, no lab is served until a worker or the operator calls

Ids: b2-last-3
State: open
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: availability, minor. Regression against 88c8937c: **yes**. Promise: docs/upgrading.md step 5 ("and then serves"), docs/recovery.md ("If only the processes have restarted, on Linux, that is all").
Trigger: a node with no bucket and no worker online is upgraded from 88c8937c, with no boot or copy. The lab is refused for the 30 s tried, and `--lost` is advised. Any command of the usual operator ends it. It is the same from f12b5150, 759394f8 and 93e004dd.
Cause, by reading: earlier releases wrote no seal, and only an upgrade from the first counts as a witness (internal/coordinator/opening.go). The changelog names only boots and copies.
Repeats: 3 of 3. A restart of either version alone serves.
A fix that nobody has built: it may be enough to say in step 5 and the changelog to run `cluster status`.

## Test

`check/bugs/open/last/3-upgrade-serves-no-lab.sh` is expected to fail.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
