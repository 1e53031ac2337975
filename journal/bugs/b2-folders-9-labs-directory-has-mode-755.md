# The lab's directories have mode 755 in a job

Ids: b2-folders-9
State: open
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

Under umask 002, `tar cf out.tar out` stopped `exec` with "cannot tell why". Under 022, a directory of mode 775 shows as 755, with exit 0.

## Cause

A program has no mode for a directory. The comparison's copy is made under the umask.

## Fix

None was built.

## Test

`check/bugs/open/folders/9-labs-directory-always-has-mode-755.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing was tried. The mode would have to travel, and to count in the facts of a memo without making those of 88c8937c stale.
