# After an upgrade from 7d183a9, the same `submit` was refused if a job listed a directory

Ids: b2-operator-8
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

The unchanged `submit --wait --out` exited 2: "already exists with other jobs".

## Cause

A directory's pack now has its files' times, and so another root. The old batch has no digest without times to compare.

## Fix

The fix of b2-upgrades-5 covers this too. The node compares each given directory with the stored one by its files, and then the digest that the jobs would have with the stored roots.

## Test

`TestABatchWithNoTimelessDigestIsFoundByTheFilesOfItsDirectories` in `internal/coordinator/api` failed first. The tester's script, with the real 7d183a9, passes.

## Cost

A submission that differs from an old batch reads that batch once.

## What else was tried or weighed

We built the same comparison a second time, for this bug alone, and took it out again. The node could build each root as the first release did, but that would keep that release's code.

The `submit` is still refused if the stored directory is dropped or lost, or has a file that is now stored as executable. We did not try those.
