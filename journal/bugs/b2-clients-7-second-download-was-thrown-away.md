# Of two `submit --out` into one new folder, the later threw its outputs away

Ids: b2-clients-7
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

It said "Saved 1 output", then "file exists", and exited 1.

## Cause

It renamed its draft onto a folder that had appeared meanwhile, and removed the draft whatever came of that.

## Fix

If the folder exists by then, the command locks it and moves each output in. A draft that cannot be named is kept.

## Test

`TestANewFolderGetsItsNameOnlyOnceItIsWhole` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: Ran the first script, two equal submits into one new folder, and three Go downloads into one folder six times. All succeeded, though the later submit moved the other's identical outputs aside.
