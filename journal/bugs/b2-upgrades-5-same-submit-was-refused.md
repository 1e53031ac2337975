# After the upgrade, the same `submit` was refused if a job listed the folder of an `exec`

Ids: b2-upgrades-5
State: fixed
Found by: an independent test of upgrades, on f095d7c4

## How it showed

A job had `"files": ["runs"]`, the `--out` of an `exec`. 88c8937c had accepted the batch. The unchanged command then exited 2: "already exists with other jobs".

## Cause

Jobs are no longer given `.twinstep-exec.json`. The old batch was, so both of its digests cover that file. b2-downloads-11 had mended this for `exec` only.

## Fix

If neither digest matches, the node puts the batch's own directories in the place of the submitted ones. The digest must then be exactly the batch's.
Each pair of directories must also have the same names, contents and modes, once the records are left out of the older one.

## Test

`TestASubmissionFindsABatchThatWasGivenTheRecordOfAnExec`, in `internal/coordinator/api`, failed before. The tester's script passes.
On the real programs, across the upgrade: after a repeat of the `exec`, and with 300 jobs, legs, a gathering job, a 9 MB directory, new times, `--out` inside it, and just after a drop. A changed output is still refused.

## Cost

A submission that differs only in its directories now has the node read the batch's records and those directories' indexes before it is refused.
The comparison needs the old directory, so the repeat is refused once the cluster has lost or deleted that.
It is refused on purpose if the old jobs were given `.stale-*` or `.partial-*`: they may have read wrong outputs there.

## What else was tried or weighed

The first plan was that of b2-downloads-11: the client tries again with the records. A run showed that a repeated `exec` rewrites its record,
so a script with both commands would still have failed. The second try could also have sent the record to workers.

## Attempt to break it

An independent tester: Its script passes. The same submit and the same sweep with --after found their batch after the upgrade.
