# Named pipes that are removed and made again count twice

Ids: b2-lists-4
State: open. The fix of b2-plain-6 has caused it
Found by: an independent attempt to break the fixes to records of folders, on b799cfcf

## How it showed

Each night removed 520 named pipes, and made them again. The second failed for "more than 1024 named pipes".

## Cause

A job's list of pipes has those that it inherits, and no removal takes one out.

## Fix

None was tried. The fix of b2-plain-6 stays, since that was a wrong answer, and this is a clear failure.

## Test

`check/bugs/open/folders/22-removed-pipes-count.sh`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

A removed pipe may still be open, or have another name, so it cannot simply leave the list.
