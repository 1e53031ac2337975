# `--after` went on from a failed job's files among downloaded outputs

Ids: b2-lab-16b
State: fixed
Found by: a test of what an earlier fix had left open

## How it showed

`job --out` put a failed job's files beside those of `submit --out`, and the next night read its half-written restart.

## Cause

Only the memo of `exec` said which members had failed.

## Fix

Every download, and `job --out`, notes a failed job in `.twinstep-outputs`. `--after` then applies the rule that it has for a memo. The output of a retry replaces the note.

## Test

`TestNoNightGoesOnFromAFailedJobAmongDownloadedOutputs`, in `cmd/twinstep`, failed without the fix.

## Cost

One more synced write for a page of results that has a failure. A retry's output that is moved there by hand is refused: save it with `results --out`.

## What else was tried or weighed

To note only what `job --out` saves would miss files that are moved into place.

## Attempt to break it

An independent tester: A failed job's files were refused, and a rerun that was saved into the same folder was accepted. One that was moved there is refused (b2-stages-9). If submit has made the folder, the next night finds no member at all (b2-stages-8).
