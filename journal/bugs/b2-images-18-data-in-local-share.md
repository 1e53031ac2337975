# In an image, data in `~/.local/share` looked missing

Ids: b2-images-18
State: fixed
Found by: a test of what an earlier fix had left open

## How it showed

The model ran on its default, with exit 0.

## Cause

All of `~/.local` was emptied, to keep the lab's Python packages out of the image's.

## Fix

Only its `bin`, `lib`, `lib64`, `etc` and `share/fonts` are. The rest is the lab's, and a trial that reads it is told which `--include` to add.

## Test

`TestAJobInAnImageIsNotToldThatDataInLocalShareIsMissing`, in `cmd/twinstep`. Its case was an expected failure before.

## Cost

Software that reads its settings there now needs `--include` or `--hide`. Data in `~/.cache` and `~/.config` still looks missing.

## What else was tried or weighed

The expected failure asked for the file with no flag. That would send workers a file of the home that nobody has named.

## Attempt to break it

An independent tester: Only regressions were sought. A read of a missing file in ~/.local/share, and writes there and in ~/.local/state, ended as on the last release.
