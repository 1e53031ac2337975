# Each change of an owner's size left a token that never expires

Ids: b3-hosts-1
State: fixed
Found by: an earlier study of how operators run a rented pool

## How it showed

Five changes of `owner add cloud --slots N` left six live join tokens, where the operator had made one, for 30 days.

## Cause

The one command both declared a size and made a token. The runbook told the operator to throw the token away.

## Fix

A call that changes only the size makes no token. It still makes one with `--expires`, or if the owner has no live token, since the caller then plainly wants one.

## Test

`resize.txtar`.

## Cost

A script that saves the output of such a call gets an empty file, and a note on its standard error. Two of our own test scripts and the browser's tests did so, and now ask again. The changelog says that.

## What else was tried or weighed

A separate command for the size would break no script, but every script that follows the old runbook would go on making tokens.
