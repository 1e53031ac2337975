# `O_NOFOLLOW` opened `/proc/self/cwd`

Ids: b2-calls-2, b2-known-25
State: fixed
Found by: an independent test of the jail; the random sequences showed it for `/proc/self/fd` too

## How it showed

The open succeeded, where Linux gives ELOOP.

## Cause

`open` looked for a link only among files, and `/proc` and `/dev` are made up.

## Fix

It asks the table that `readlink` and `lstat` use. To open such a link itself, with `O_PATH` too, fails by name.

## Test

`TestALinkInProcIsNotFollowedAgainstTheFlag` was expected to fail, and now has six more links.

## Cost

That one new refusal. Before, the program got the link's target.

## What else was tried or weighed

Nothing else.
