# `verify --inputs` passed a folder that lacked the executable

Ids: b2-receipts-1
State: fixed
Found by: an independent check of the promises, on aa810495

## How it showed

The jobs ran `./model`, and the published folder lacked it. `verify --inputs` called that "the folder in which the jobs ran", and exited 0. 88c8937c does the same.

## Cause

`Receipt.Unchecked` never reads `Executables`. `Gaps` made up for that only if the folder had something under that name.

## Fix

With a folder, an executable that lay in the jobs' folder is unchecked like any other file, until the folder has it or `--program` names it.

## Test

`TestAFolderIsComparedWithEachJobsInBothDirections` in `cmd/twinstep` has the new cases, and failed first. The tester's script passes.

## Cost

A reviewer whose folder lacks the executable needs `--program` or `--allow`, as the manual always said of a missing file.

## What else was tried or weighed

`Unchecked` could list every executable. But a plain `--output` would then print one more name, and an interpreter in `/usr` is no part of the folder.

## Attempt to break it

An independent tester: Tried an executable in the folder, in a subfolder, behind a link, behind a script, above the folder and by its full path, with receipts of this version and of 88c8937c. Whole folders pass, and those without the executable exit 2.
