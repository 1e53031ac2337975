# Of two `--root` flags the first was dropped

Ids: b2-images-13
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

With `--root model --root plots`, a script ran the system's `ocean`, with no warning.

## Cause

The flag kept its last value, among flags that can be repeated.

## Fix

A second `--root` or `--image` with another value is refused.

## Test

`TestWithARootTheCommandIsTheOneThatAShellWouldRun` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

A script that overrides one `--root` with a later one must give only that.

## Attempt to break it

An independent tester: Two different roots were refused. Nothing else was tried.
