# An independent test of the fixes to blobs, backups and hostile callers

It tested 81179fb. What was tried against each fix is in that bug's file.

It ran 19 reproductions and those of four flaky tests. Two loads of two minutes ran on small disks, one of them with a bucket, with 15 kills each.
All 66 outputs that were kept matched a native run, and all 17 backups succeeded.

It found blobs-1 to blobs-4, and that the argument about buckets in known-46 was wrong. The same tester fixed all five in 0b482da.

## Leads that were only read

- A `retry` of a dropped `exec` batch does not store its program again. A copy of the disk from before the retry may then delete that object by itself.
- Three large blobs that reach three nearly full nodes at once may leave each with two, and stop all three.
- Nothing refuses a submission whose small inputs do not fit in the ledger.
- Uploads from before a restart cannot be evicted for two hours.
- A submission is charged for what it decodes to only after it is decoded. Three labs took a node to 5,200 MiB with that (this one was run).

The first lead was later reproduced and fixed, with [blobs-5](../bugs/blobs-5-slow-submission-loses-an-input.md).
