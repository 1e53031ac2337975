# Python with `-I` or `-E` no longer ran

Ids: rerun-1
State: fixed
Found by: a developer, on running the reproduction of client-1 again at d5c751d

## How it showed

`exec -- python3 -I -S model.py` failed: the program "asked for" a file in `encodings/__pycache__` that its trial never did. It ran at ace4183.

## Cause

Our fix of [jail-4](jail-4-absent-settings.md) adds lines to Python's first module, so its compiled form is stale. With those flags Python overlooks `PYTHONDONTWRITEBYTECODE`, and tries
to save it again. The temporary name ends in an address, which differs between runs. The fix's test had `-I -S` only in a case that was to be refused.

## Fix

The jail says that this one file may not be written, as Linux does for any user but root. Python goes on.

## Test

`python_settings.txtar` has cases with `-I -S` and `-E`. The first failed without the fix. The reproduction of client-1 passes again.

## Cost

None.

## Attempt to break it

An independent tester, on b7856093, compared `exec` with ace4183. It gave `-I` or `-E` to the system's Python, also with a module of the model's own and with `-X pycache_prefix`, to three virtual environments,
and to pyenv's 2.7, 3.6 and 3.13. All ran on both.

`-I -O` fails on both, where the standard library has no optimised compiled files: Python tries to save each of those in the same way. The job fails with that file's name, and gives no wrong output.
