# `verify --allow 'winds/*'` covered a file that is called `*`

Ids: break-client6-2
State: fixed
Found by: an independent tester of the fixes to the clients, on 6586a969

## How it showed

A model sums all files in `winds`, and the published ones give 3.1. With one more file called `*` the lab got 8.1, and with a link of that name 6.1.
The reviewer checked the published files and allowed the listing, and `verify` exited 0.

## Cause

The fix of [clients3-21](clients3-21-links-and-flag-files.md) gave a listing a name that a file can have.

## Fix

A star in the name of a file, a link or a directory is written `\*`.

## Test

The script `reviewer` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester, on d9bff624, reran both cases. `verify` exited 2 for the file and for the link, and 0 for the honest run. By reading only: no two names are written alike, and none as a listing is. Nothing new was found.
