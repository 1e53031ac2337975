# Workers and owners learned the names of batches and jobs

Ids: b2-guards-4
State: fixed
Found by: an independent test of the guards, on 88c8937c

## How it showed

A job went on from another's output. The names of that batch and job were on the worker's disk, and in the evidence that its owner downloaded.

## Cause

The task was the job's whole spec, with `output_of`, and workers signed that.

## Fix

`trace.ForWorker` leaves the names out of tasks, admission tests and orders to stage. A receipt still has them, on the word of the cluster's log.

## Test

`TestNoWorkerLearnsTheNameOfTheJobThatItGoesOnFrom` in `cmd/twinstep` failed first. The tester's script passes.

## Cost

A copy of such a spec for each task. Evidence from earlier releases keeps the names, since they are signed. A gathering job still sees jobs' names as those of its files.

## What else was tried or weighed

A keyed digest in their place would bind the signatures to the names. But the ledger has no key, and the signatures already cover the files themselves.

## Attempt to break it

An independent tester: Ran jobs that go on from others before and after an upgrade from 88c8937c, with a liar on each side. Old and new receipts and new evidence verify, a receipt with a changed name is refused, and no new worker's directory has a name.
