# `verify` passes an output for which a file was moved away, if the lab has renamed the executable

Ids: break-last10-1, a twin of break-verify8-1
State: open; a fix was built and undone
Found by: an independent tester of the last fixes, on 7528288e

## How it showed

The published files give 3.1. The lab ran the executable as `x/m`, sent `feedback.txt` under the reviewer's whole path, where the model does not look, and got 3.
A reviewer who checked `m`, `forcing.txt` and `feedback.txt` got exit 0, as at 50c21cca. The lab has to know or guess that path.
From the folder above, it was enough to send `pub/feedback.txt`, if the reviewer gave the *other* file as `NAME=PATH`.

## Cause

[The fix of break-verify8-1](break-verify8-1-published-file-moved-away.md) holds only in a folder in which the reviewer's executable has the jobs' name for it. The lab chooses that name.
If there is no such folder, each file again has two names: its whole path, and that from the current directory.

## Fix

In 511f7650, the folder that holds the reviewer's executable stood in if no other fitted. That cured the case above, but not if the reviewer keeps the executable in `bin`.
It also [refused honest labs and passed another forgery](break-last11-1-installed-model.md), which is worse than a bug for which a lab must guess a path. So it was undone.
One more was proposed, and not built: no folder stands in if the reviewer's executable has the very path that the jobs had. It would leave the case of `bin`.

Give every file as `--file NAME=PATH`, with the name under which the model reads it.

## Test

`check/bugs/verify-renamed-executable.sh` and `check/bugs/verify-renamed-executable-in-bin.sh`, which are expected to fail.

## Cost

None.

## Attempt to break it

An independent tester gave the same receipts to `verify` with and without that fix, and found what is said above. With it, a renamed `x/m` beside `x/table` was refused too.
