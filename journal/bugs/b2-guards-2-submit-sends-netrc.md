# `submit` sent `.netrc` and `.cdsapirc` to the workers

Ids: b2-guards-2
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

A job listed a directory with those files. `exec` refused the same directory.

## Cause

The client checked only contents. The check of names was `exec`'s own.

## Fix

`secret.RefuseWords`, `RefusePath` and `Refuse` are the one check of a job. The client makes it for every submission, so every command and both clients do. A trial calls the same functions, and its own copies are gone.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

Each path is resolved once more. A batch that lists such a file is now refused, and the file must be moved out of its directory.

## Attempt to break it

An independent tester: The original script passes. `submit` now refuses a harmless `restart.p12` (b2-inputs-8).
