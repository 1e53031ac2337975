# What a job had below a linked folder was not there by way of the link's target

Ids: break-client2-4
State: fixed
Found by: an independent tester of the fixes to the lab's commands, on 8c6bdd8

## How it showed

The lab had `case -> pacific`, and gave `case/nml`. Member 2 read the lab's namelist as `pacific/nml`, and found `case/new`, which it had just made, neither as `pacific/new` nor in a listing. What it wrote to `pacific/nml`
was not in `case/nml`. When it removed `case/nml`, the lab's came back. Each time `exec` exited 0. The file of clients2-10 had this as only read.

## Cause

The job has a directory in the place of the link, and nothing led from the target back to it.

## Fix

A job fails by name if it looks through the target at a name that it has, or had, in that directory, or lists the target while they differ (`kernel/twins.go`). A given file that it removes stays removed.
As for clients2-8, the link must be in the program, as it always is for `exec`. A job that is given a file under both names has two copies, as before.

## Test

The script `behind_a_link`.

## Cost

Such a model needs its file under the path that the link leads to. Each part of a path is compared with the program's links to directories.

## Attempt to break it

Not yet made.
