# A second `make` took an incomplete folder for a finished step

Ids: b2-clients-19
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

One member of four was unresolved. The first `make` failed, and the second summed up three.

## Cause

`submit --out` gave a new folder its name on exit 3 too.

## Fix

It is then called `DIR.incomplete-*`, with a digest of the batch, and the same command goes on with it.
That alone would have broken the documented remedy: `results mon-retry --out DIR` would have made a folder of only the retried members, with exit 0. So `results` and Python take up the incomplete folder of the batch, or of one that it retries.

## Test

`TestANewFolderGetsItsNameOnlyOnceItIsWhole` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A script that reads a new `DIR` after exit 3 must make it first, or run `results --out`.

## Attempt to break it

An independent tester: Ran the first script, and the documented retry into an incomplete folder. That works, but it also publishes a member that has got an alarm meanwhile, and exits 0 (b2-downloads-8).
