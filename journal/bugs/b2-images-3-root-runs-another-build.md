# With `--root`, a relative directory of `PATH` was passed over

Ids: b2-images-3
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

With `PATH=./bin:...` the shell ran `./bin/ocean`. The jobs and the comparison ran an older build from later in `PATH`.

## Cause

The search in a root's view skipped directories that were not absolute.

## Fix

It looks for them from the folder, and takes an empty one for the folder, as a shell does.

## Test

`TestWithARootTheCommandIsTheOneThatAShellWouldRun` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: With an empty first entry in PATH and a root, the folder's build ran. Nothing was found.
