# `verify` passed a result that files' times had steered

Ids: b2-known-26
State: fixed for the order of checked files, with `--program`; open otherwise
Found by: an independent test of the known limits, on 88c8937c

## How it showed

A model used its cache only if that was newer than the source. The lab touched the cache, and published the old times. `verify` passed 9.9, where the checked files give 3.1.

## Cause

A receipt had no times.

## Fix

The cover has the time of each input. With `--program`, `verify` exits 2 if the checked files compare otherwise than for some job, by nanoseconds or by seconds. `--allow '*times'` takes that on trust.

The times of the executable, of directories and of files on trust are not compared. A model that uses a time's value can still be steered.

## Test

`TestAProgramIsVerifiedOnlyWithTheOrderOfItsFilesTimes` in `cmd/twinstep` failed first. The tester's script and its control pass.

## Cost

A line for each input in a receipt, and one more flag after a checkout.

## What else was tried or weighed

Asking for equal times would refuse nearly every copy. `--inputs` alone still ignores times, since it does not claim that nothing else could have made the output.
