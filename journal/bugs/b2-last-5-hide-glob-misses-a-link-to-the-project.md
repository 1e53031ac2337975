# `--hide '*.csv'` sent a file behind a link to the folder's parent

Ids: b2-last-5
State: fixed
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed

The folder was `project/run`, with a link `top` to `project`. The model read `top/data/patients.csv`, and workers were sent it.

## Cause

The reach of a glob left out any link whose end holds the folder.

## Fix

Every linked directory counts. Only the directories on the way to the folder are never matched, so that `--hide 'r*'` does not hide `run` itself.

## Test

`TestAGlobOfHideHoldsThroughALinkToADirectoryAboveTheFolder`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Once a trial has followed a link to `/` or to the home, the glob holds for all below that.

## What else was tried or weighed

A refusal of such links would have stopped commands that read nothing private.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
