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

## What else was tried or weighed

- e1b95356 built a fix, and the script passed. At the start that converts a directory, the node sealed a note whose times showed a write since the boot. We took it out. It found the boot's time from the clock, so an old image passed whenever the clock was behind the note. [No timer or date may say that a ledger is current.](../no-timer-says-current.md)
- Every upgrade could count as the operator's word. But a snapshot from just before an upgrade is the likeliest old image, and a container starts the new program on it.

Earlier releases record nothing of the boot. So apart from files' times, an upgrade in place reads the same bytes as an upgrade of an old image. The last step of the documented upgrade is a command of the operator's, which opens the cluster.
