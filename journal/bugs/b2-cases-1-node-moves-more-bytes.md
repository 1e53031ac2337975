# With a bucket, a node moves about 100 MB more than it did

Ids: b2-cases-1
State: fixed
Found by: a rerun of an older check, on 55094c11

## How it showed

60 jobs share an input of 100 MB, and workers and the lab move 2,900 MB. The node should read and write under a tenth of that.
It moved 218 MB at 88c8937c, 319 MB at aa810495, 321 MB at ccaf6be9, and 319, 324 and 428 MB on later commits. Every output that the check compared was right.

## Cause

A node keeps the blocks that it has read of a large blob. So that a rotten object and the one that replaces it share none, they were named by the object's key.
But a new input is checked as an upload, and then copied to another key. The first admission test therefore read all of it again.

## Fix

When the store copies an object, its blocks go to the copy, which has the same bytes (`follow` in `direct/view.go`). Any other object still starts with none, and readers still check each chunk.

## Test

`TestWhatWasReadOfAnUploadIsNotReadAgainFromItsCopy` in `internal/storage/blob/direct` failed first.
We ran the check on three builds side by side, and read the node's count each second. After the first admission test it had risen by 217 MB at 88c8937c, 318 MB before the fix, and 218 MB with it.

That machine was overloaded, and the check's total then failed on all three: 450, 554 and 455 MB. Linux adds a child's bytes to its parent's when the child ends, which an idle referee does after 30 s.
That adds about 115 MB, and a batch of over 100 s gets a second admission test, for as much again.

## Cost

Each copy goes once through the kept blocks, of which there are at most 1,024.

## What else was tried or weighed

We first put the failure down to load (K66), which was only a part of it. Under `strace` the node fetched the whole input, and moved gigabytes, so that told us nothing. Stack traces of each view and fetch showed the cause.
To name blocks by the digest alone would bring back the rotten ones.

## On a quiet machine

The unchanged script passed on 67aad10c, in one run: the node moved 221 MB of 2,900.
