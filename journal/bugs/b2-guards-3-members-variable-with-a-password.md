# A member's variable with a password was sent

Ids: b2-guards-3
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

`--env 'SRC={url}'` took an address with a password from the second row of a table.

## Cause

Only the text `{url}` was checked. The client looked for keys in variables, but not for their names or for such addresses.

## Fix

`secret.RefuseWords`, `RefusePath` and `Refuse` are the one check of a job. The client makes it for every submission, so every command and both clients do. A trial calls the same functions, and its own copies are gone. It also refuses such an address in an argument.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. An argument in JSON with a URL and a mail address is now taken for a password (b2-inputs-8).
