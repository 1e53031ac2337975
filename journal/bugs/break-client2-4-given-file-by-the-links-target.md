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

Such a model needs its file under the path that the link leads to. A directory that is given in the place of the link counts too: `--file 'case={a,b}'` with `case -> a` is refused if the model
also reads `a/nml`, as a control. ace4183 ran that, and now the lab must remove its link. Each part of a path is compared with the program's links to directories.

## Attempt to break it

An independent tester, on 68ac7950, compared 16 sequences of reads, writes, renames, removals and listings with runs at home, some through a second link or a subfolder. A rename onto the file by way of the target
gave a wrong answer: [break-client3-2](break-client3-2-rename-by-the-links-target.md). The link itself cannot be removed. The others agreed, or failed by name.
