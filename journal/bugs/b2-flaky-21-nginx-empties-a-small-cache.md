# The script of the cache's log looked for slices that nginx had removed

Ids: b2-flaky-21
State: fixed
Found by: playing the scripts of `check/bugs/fixed` in a loop, on a loaded machine

## How it showed

`cache-logs-secret-paths.sh` ended with "could not tell: the cache was not used", in each of four plays under heavy load.

## Cause

The script was wrong. It gives the cache a disk of 5 MB, and the configuration says `min_free=1g`. So nginx's cache manager removes every slice when it next wakes, about every ten seconds.
The script looked for a slice after the batch had ended, and found one only if the manager had not woken since the download.

## Fix

It looks for the folders that nginx makes for the slices. They are made only when an answer is stored, and are never removed.

## Test

With a pause of 12 s before that line, the old script fails and the new one passes. With workers that are not told of the cache, the new one still says that it was not used.

## Cost

None.

## What else was tried or weighed

Taking `min_free` out would test another configuration than the one that is shipped.
