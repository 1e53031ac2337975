# A `--file` below a linked folder changed where `..` led from that folder

Ids: clients2-8
State: fixed
Found by: an independent tester of the clients, on ace4183

## How it showed

The lab's `input` was a link to another disk. With `--file input/nml=mine`, the model was told that `input/../grid` did not exist, and took its default. `exec` exited 0.

## Cause

The job's own directory takes the place of the link, so its parent was the job's folder.

## Fix

A job fails by name if it leaves such a directory by `..`, unless the link's target has the same parent. That needs the link to be in the program, as it always is for `exec`.

## Test

The script `behind_a_link`, which stops at the case of clients2-10 without the fixes. The tester's script showed this one, and now prints `ok: refused`.

## Cost

Such a model needs the path that the link leads to.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix and reran the script, which passes. No new case with `..` was tried.
