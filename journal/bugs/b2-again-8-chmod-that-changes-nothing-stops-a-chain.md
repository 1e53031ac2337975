# A `chmod -R` that changes nothing stops a chain

Ids: b2-again-8
State: open
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

After `chmod -R u+rX .`, the next night was refused for the lab's first `restart`. The first advice would have sent every member back to the beginning.

## Cause

Only the file's ctime has changed. `cp -p` of the first restart over itself leaves just that too, and at home it does send the chain back.

## Fix

The refusal stays, since to pass the one would ignore the other. For a file with an old time, the advice now names `chmod`, and has `--hide` first.

## Test

`TestAfterAChmodTheFirstAdviceGoesOnWithTheChain`, in `cmd/twinstep`, failed with the old advice.

## Cost

None.
