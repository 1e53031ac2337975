# A plot beside many older files, or a 65th night, stops the chain

Ids: b2-folders-10
State: open
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

Monday wrote 100 tiles, which each night read. Once the lab had saved a plot beside them, Wednesday was refused with "too many inputs".

## Cause

An older folder is given whole only if it holds nothing of the lab's. Otherwise each file takes one of a job's 64 inputs, and so does each night.

## Fix

None was built.

## Test

`check/bugs/open/folders/10-a-plot-beside-many-older-files-stops-the-chain.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

To give the folder whole all the same would send workers a file that no job has read.
