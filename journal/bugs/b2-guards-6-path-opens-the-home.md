# With `--root VENV`, a file in the home that nobody had named was sent

Ids: b2-guards-6
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

`~/.tool/bin` was on `PATH`, and the trial read `~/.tool/credentials.toml`.

## Cause

Every variable that travels opened the parts of the home that it mentions, and `--root` makes `PATH` travel.

## Fix

Only the variables that `--env` names open anything. `LD_LIBRARY_PATH`, which also travels by itself, had the same effect.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

A command that relied on that is refused, with the `--include` to give.

## Attempt to break it

An independent tester: The original script passes. Libraries that `LD_LIBRARY_PATH` finds in `~/sw/lib` and `~/.local/lib` still travel.
