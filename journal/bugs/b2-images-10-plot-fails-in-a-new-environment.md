# `--may-lose` did not help a model that writes under random names

Ids: b2-images-10
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

In a new environment fontconfig tried to fill its cache. `exec` asked for `--may-lose`, and with that every job failed for writing there. In an environment of another user's the jobs failed with no advice.

## Cause

A job could try only the very names that its trial had. And `chmod` seemed to succeed on another user's directory, which made that writable.

## Fix

A program records the places that hold no results: those of `--may-lose`, `~/.cache`, `XDG_CACHE_HOME` and `/var/cache`. Any change there gets an ordinary error, and so does a new temporary file in a directory that the lab may not write to. `chmod` fails on a read-only directory that is not the lab's.

## Test

`TestAJobMayTryAnyNameWhereNoResultsAre` in `cmd/twinstep` fails without the fix. It stops at its first case there. R itself was not run. The tester's script passes.

## Cost

Workers learn the paths of `--may-lose`. A program's record has two new fields.

## Attempt to break it

An independent tester: Not reached, apart from fixed names below --may-lose, which worked.
